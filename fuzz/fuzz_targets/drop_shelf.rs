//! The files in which a relay's drop keeps replies. The module is private, so it is compiled in here.
//!
//! Whatever they hold, a reply that is added must be there after a restart.
#![no_main]

#[path = "../../crates/serve/src/reply_drop/shelf.rs"]
mod shelf;

use std::time::{Duration, Instant};

use lantern_feed::Network;
use lantern_protocol::reply_drop::{BATCH_REPLIES, SEALED_BYTES};
use shelf::Shelf;

const TODAY: u64 = 20_000;

libfuzzer_sys::fuzz_target!(|files: Vec<(i8, &[u8])>| {
    let folder = tempfile::tempdir().unwrap();
    for (days, bytes) in files {
        let name = TODAY.saturating_add_signed(days.into()).to_string();
        std::fs::write(folder.path().join(name), bytes).unwrap();
    }
    let (open, reply) = (
        || Shelf::open(folder.path().into(), Instant::now()),
        [7; SEALED_BYTES],
    );
    let mut held = open().after(0, usize::MAX).replies;
    let mut shelf = open();
    shelf.handle_time(Instant::now() + Duration::from_secs(TODAY * 86_400));
    shelf.add(reply, Network(0)).unwrap();
    held.push(reply);
    held.truncate(BATCH_REPLIES);
    assert_eq!(open().after(0, usize::MAX).replies, held);
});
