//! A replica's log as release 0.5.0 left it, with its frames edited under checksums that hold.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use lantern_fuzz::folder::released;
use lantern_fuzz::log::{FRAME_HEAD_BYTES, HEADER_BYTES, frame};
use lantern_fuzz::{Splice, splice};
use lantern_protocol::{Directories, Shard, SignedDirectory};

static RELEASED: LazyLock<(Directories, Vec<u8>)> = LazyLock::new(|| {
    let release = released("0.5.0");
    let read = |path: &str| fs::read(release.path().join("r1").join(path));
    let mut versions = (1..)
        .map_while(|version| read(&format!("directories/{version}.directory")).ok())
        .map(|file| SignedDirectory::parse(file.into()).unwrap());
    let mut directories = Directories::new(versions.next().unwrap()).unwrap();
    for version in versions {
        directories.add(version).unwrap();
    }
    (directories, read("data/shard-0/log").unwrap())
});

fn bodies(mut frames: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*frames.first_chunk()?) as usize;
        let whole = frames.split_off(..FRAME_HEAD_BYTES + length)?;
        Some(whole[FRAME_HEAD_BYTES..].to_vec()).filter(|body| frame(body) == whole)
    })
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, Splice)>| {
    let (directories, log) = &*RELEASED;
    let (header, frames) = log.split_at(HEADER_BYTES);
    let mut bodies = Vec::from_iter(bodies(frames));
    for (place, edit) in &edits {
        let place = usize::from(*place) % bodies.len();
        bodies[place] = splice(&bodies[place], edit);
    }
    let frames = Vec::from_iter(bodies.iter().flat_map(|body| frame(body)));
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("log"), [header, &frames].concat()).unwrap();
    let outcome = lantern_replica::check_folder(folder.path(), directories, Shard(0));
    assert!(outcome.is_ok() || !edits.is_empty(), "{outcome:?}");
});
