//! The damaged key slots of a store that has two deputies, and had a third.
//!
//! No wrong or former passphrase unlocks it, and a right one fails only on slots that were changed. To
//! reach the keys, an input may also be given the right checksums.
#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use lantern_agent::{Agent, Error, Lock};
use lantern_fuzz::agent::{RUNTIME, options};
use lantern_fuzz::folder::{Edit, Folder};
use lantern_local_federation::founding;
use lantern_protocol::{Directories, Settings};
use rand::SeedableRng;
use rusqlite::Connection;
use sha2::{Digest, Sha256};

const CHECKSUM_BYTES: usize = 8;
/// Each name, and the byte that her key is made of.
const HOLDERS: [(Option<&str>, u8); 3] = [(None, 0), (Some("Bo"), 1), (Some("Cy"), 2)];
const STRANGERS: [(Option<&str>, u8); 3] = [(Some("Di"), 3), (None, 1), (Some("Cy"), 1)];

/// The folder, and its slots.
static STORE: LazyLock<(Folder, Folder)> = LazyLock::new(|| {
    let (dir, mut rng) = (
        tempfile::tempdir().unwrap(),
        rand_chacha::ChaCha8Rng::seed_from_u64(0),
    );
    let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); 6];
    let local = founding::local(Settings::sized_for(6, 2000), &addresses, &[1], &mut rng).unwrap();
    let directories = Directories::new(local.directory).unwrap();
    Agent::create(dir.path(), &local.organizers[0], &directories, &lock(0)).unwrap();
    RUNTIME.block_on(name_deputies(dir.path())).unwrap();
    let slots = database(dir.path()).query_row("SELECT wrapped_key FROM vault", [], |it| it.get(0));
    (
        Folder::read(dir.path()),
        Folder(vec![("slots".into(), slots.unwrap())]),
    )
});

fn lock(byte: u8) -> Lock {
    Lock::key([byte; 32])
}

fn database(dir: &Path) -> Connection {
    Connection::open(dir.join("agent.db")).unwrap()
}

async fn name_deputies(dir: &Path) -> Result<(), Error> {
    let agent = Agent::start(dir, &lock(0), options()).await?;
    for (own, name) in (1..).zip(["Bo", "Cy", "Di"]) {
        agent.set_login(name.into(), lock(9)).await?;
        agent.name_deputy(name.into(), lock(0)).await?;
        agent.change_passphrase(name, lock(9), lock(own)).await?;
    }
    agent.remove_deputies(vec!["Di".into()]).await?;
    agent.stop().await;
    Ok(())
}

fn unlock(slots: &[u8], (name, byte): (Option<&str>, u8)) -> Result<(), Error> {
    let dir = STORE.0.write();
    (database(dir.path()).execute("UPDATE vault SET wrapped_key = ?", [slots])).unwrap();
    RUNTIME.block_on(async {
        Agent::start_as(dir.path(), name, lock(byte), options())
            .await?
            .stop()
            .await;
        Ok(())
    })
}

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&STORE); }, |input: (u8, bool, Vec<Edit>)| {
    let (whole, who) = (&STORE.1.0[0].1, usize::from(input.0) % HOLDERS.len());
    let (mut slots, each) = (STORE.1.edited(&input.2).0.remove(0).1, whole.len() / HOLDERS.len());
    for slot in slots.chunks_exact_mut(each).filter(|_| input.1) {
        let (body, checksum) = slot.split_at_mut(each - CHECKSUM_BYTES);
        checksum.copy_from_slice(&Sha256::digest(body)[..CHECKSUM_BYTES]);
    }
    assert!(unlock(&slots, STRANGERS[who]).is_err());
    if let Err(error) = unlock(&slots, HOLDERS[who]) {
        // The owner needs only the first.
        assert!(slots != *whole && (who > 0 || !slots.starts_with(&whole[..each])), "{error:?}");
    }
});
