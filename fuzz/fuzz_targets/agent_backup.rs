//! A damaged backup, by today's code, by 0.5.0, by 0.4.0, or by 0.2.0, which wrote no hash.
//!
//! A restore refuses it and leaves nothing, or gives all that it held. To reach the database, an input
//! may also be given the right plain hash.
#![no_main]

use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;

use lantern_agent::{Agent, Error, Lock};
use lantern_fuzz::agent::{Listing, lock_of};
use lantern_fuzz::folder::{Edit, Folder, released};
use sha2::{Digest, Sha256};
use tempfile::TempDir;

/// The plain hash, the keyed one and the label.
const UNHASHED_BYTES: usize = 32 + 32 + 16;

static BACKUPS: LazyLock<Vec<(Folder, Lock, Listing)>> = LazyLock::new(|| {
    let mut backups = Vec::new();
    for version in ["0.2.0", "0.4.0", "0.5.0"] {
        let release = released(version);
        let (ana, mut todays) = (release.path().join("ana"), Vec::new());
        let (lock, old) = (lock_of(&ana), std::fs::read(ana.with_extension("backup")));
        let mut file = Agent::backup_folder(&ana, &lock, &ana).unwrap();
        file.read_to_end(&mut todays).unwrap();
        for bytes in [old.unwrap(), todays] {
            let (backup, to) = (
                Folder(vec![("backup".into(), bytes)]),
                TempDir::new().unwrap(),
            );
            restore(&backup, to.path(), &lock).unwrap();
            backups.push((backup, lock.clone(), Listing::whole(to.path(), &lock)));
        }
    }
    backups
});

fn restore(backup: &Folder, to: &Path, lock: &Lock) -> Result<(), Error> {
    Agent::restore(&backup.write().path().join("backup"), to, lock, None).map(drop)
}

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&BACKUPS); }, |input: (u8, bool, Vec<Edit>)| {
    let (backup, lock, original) = &BACKUPS[usize::from(input.0) % BACKUPS.len()];
    let (mut edited, to) = (backup.edited(&input.2), TempDir::new().unwrap());
    let bytes = &mut edited.0[0].1;
    if input.1 && bytes.ends_with(b"lantern backup 2") {
        let hashed = bytes.len() - UNHASHED_BYTES;
        let digest = Sha256::digest(&bytes[..hashed]);
        bytes[hashed..][..32].copy_from_slice(&digest);
    }
    match restore(&edited, to.path(), lock) {
        Ok(()) => Listing::of(to.path(), lock).unwrap().assert_equals(original),
        Err(error) => {
            assert!(edited != *backup, "{error:?}");
            assert!(to.path().read_dir().unwrap().next().is_none());
        }
    }
});
