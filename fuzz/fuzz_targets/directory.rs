//! A directory file, and the changes from which a phone rebuilds one. The JSON is also signed as it
//! is, to reach the rules behind the signature.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use lantern_fuzz::FEDERATION;
use lantern_protocol::{Changes, Directories, Directory, Round, SignedDirectory};

/// What revokes an organizer.
static CHANGES: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut next = FEDERATION.directory.successor(Round(9));
    next.organizers.pop();
    let next = next.sign(&FEDERATION.federation).unwrap();
    Changes::between(&FEDERATION.directory, &next)
        .unwrap()
        .encode()
});

/// Random bytes are seldom JSON, so each triple of the input edits one byte of valid JSON.
fn edit(mut json: Vec<u8>, data: &[u8]) -> Vec<u8> {
    for &[high, low, byte] in data.as_chunks().0.iter().take(8) {
        let position = usize::from(u16::from_be_bytes([high, low])) % json.len();
        json[position] = byte;
    }
    json
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = SignedDirectory::parse(Bytes::copy_from_slice(data));
    let _ = SignedDirectory::parse_for_phone(Bytes::copy_from_slice(data));
    let rebuild = |changes: &[u8]| Changes::apply(changes, &FEDERATION.directory);
    if let Ok(rebuilt) = rebuild(&edit(CHANGES.clone(), data)) {
        assert_eq!(rebuilt.bytes(), rebuild(&CHANGES).unwrap().bytes());
    }
    let first = Directories::new(FEDERATION.directory.clone()).unwrap();
    let run = edit([&CHANGES[..], &CHANGES].join(&b'\n'), data);
    assert!(first.read_run(&run).len() <= 1);
    let passed = edit([&[1; 65], &CHANGES[..]].concat(), data);
    assert!(first.verify_passed(passed.into()).is_err());
    for stored in [data, &edit([&[0], &CHANGES[..]].concat(), data)] {
        let _ = Directories::restore([&FEDERATION.directory.bytes()[..], stored], false);
    }
    let json = edit(serde_json::to_vec(&*FEDERATION.directory).unwrap(), data);
    let edited = serde_json::from_slice::<Directory>(&json).ok();
    if let Some(directory) = edited.and_then(|edited| edited.sign(&FEDERATION.federation).ok()) {
        for shard in directory.settings.all_shards() {
            directory.next_round(shard, directory.offer_time_ms(shard, Round(u64::MAX)));
        }
    }
});
