//! A feed's signals as a phone reads them, the query that asks for one, and what relays tell a follower.
#![no_main]

use std::sync::{Arc, LazyLock};

use lantern_feed::Follower;
use lantern_feed::follower::Output;
use lantern_feed::route::{Ask, Held};
use lantern_fuzz::{FEDERATION, Splice, splice};
use lantern_protocol::feed::Signal;
use lantern_protocol::{Directories, RelayId, Shard, Word};

const SHARD: Shard = Shard(0);
const NOW_MS: u64 = 9000;

static DIRECTORIES: LazyLock<Arc<Directories>> =
    LazyLock::new(|| Arc::new(Directories::new(FEDERATION.directory.clone()).unwrap()));
static GENUINE: LazyLock<Word> = LazyLock::new(|| {
    let id = FEDERATION.directory.replicas(SHARD)[0];
    let signer = (id, &FEDERATION.relays[usize::from(id.0)]);
    Word::sign(signer, (&DIRECTORIES, SHARD), 7, NOW_MS)
});

fn read_signal(frame: &[u8]) {
    let Some(signal) = Signal::decode(frame) else {
        return;
    };
    assert_eq!(signal.encode(), frame, "a signal has one encoding");
    assert_eq!(Signal::framed_bytes(frame[0]), Some(frame.len()));
    if let Signal::Word(word) = signal {
        assert!(!word.verifies(&DIRECTORIES, SHARD) || word == *GENUINE);
    }
}

fn plan(query: &[u8]) {
    let held = Held::new(Ok(40..200), None, true).unwrap();
    for route in ["feed", "stream", "pages"] {
        if let Ok(Some(ask)) = Ask::parse(&[route], &String::from_utf8_lossy(query)) {
            let _ = held.plan(ask);
        }
    }
}

/// Each message comes with its sender, and the time since the last. Every relay hears it.
fn follow(messages: &[(u8, u16, Vec<u8>)]) {
    for me in (0..6).map(RelayId) {
        let (mut follower, mut now_ms) = (Follower::new(me, DIRECTORIES.clone()), NOW_MS);
        for (from, later_ms, bytes) in messages {
            now_ms += u64::from(*later_ms);
            if let Ok((shard, message)) = postcard::from_bytes(bytes) {
                follower.handle_message(RelayId((from % 6).into()), shard, message, now_ms);
            }
            follower.handle_time(|_| Some(7), now_ms);
            while let Some(output) = follower.poll() {
                assert!(matches!(output, Output::Send(..) | Output::Read(..)));
            }
            assert_eq!(follower.words(SHARD, now_ms), []);
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (Splice, Vec<(u8, u16, Vec<u8>)>)| {
    let (edit, messages) = input;
    read_signal(&edit.2);
    read_signal(&splice(&Signal::Word(*GENUINE).encode(), &edit));
    plan(&splice(b"newest=5&from=190&back=50-60&count=9", &edit));
    follow(&messages);
});
