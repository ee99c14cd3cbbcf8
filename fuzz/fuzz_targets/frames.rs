//! The frames between agents and relays, and the checks that come first on receiving them.
#![no_main]

use lantern_fuzz::FEDERATION;
use lantern_protocol::{Directories, RelayId, Round};
use lantern_relay_core::ToPeer;
use lantern_round::{ToAgent, ToRelay};
use lantern_sending::Invites;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let directory = &FEDERATION.directory;
    let _ = postcard::from_bytes::<ToRelay>(data);
    let _ = postcard::from_bytes::<ToPeer>(data);
    match postcard::from_bytes(data) {
        Ok(ToAgent::Invite(invite)) => {
            let directories = Directories::new(directory.clone()).unwrap();
            let key = FEDERATION.organizers[0].public_key();
            let mut invites = Invites::new(key, directory.settings.shards, Round(0));
            let _ = invites.handle_invite((RelayId(5), 0), invite, &directories, 5_000);
            assert_eq!(invites.next_due_ms(), None, "one relay's word was taken");
        }
        Ok(ToAgent::Receipt(receipt)) => assert!(receipt.verify(directory).is_err()),
        _ => {}
    }
});
