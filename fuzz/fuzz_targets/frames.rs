//! The frames between agents and relays, and the checks that come first on receiving them.
#![no_main]

use lantern_fuzz::FEDERATION;
use lantern_protocol::{Directories, RelayId};
use lantern_round::{ToAgent, ToRelay};
use lantern_sending::Invites;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = postcard::from_bytes::<ToRelay>(data);
    let directory = &FEDERATION.directory;
    match postcard::from_bytes(data) {
        Ok(ToAgent::Invite(invite)) => {
            let directories = Directories::new(directory.clone()).unwrap();
            let (key, from) = (FEDERATION.organizers[0].public_key(), RelayId(5));
            let mut invites = Invites::new(key, directory.settings.shards);
            let shard = invite.task.shard();
            let _ = invites.handle_invite((from, 0), invite, &directories, 5_000);
            // Only a replica's word counts.
            if invites.next_due_ms().is_some() {
                assert!(directory.replicas(shard).contains(&from));
            }
        }
        Ok(ToAgent::Receipt(receipt)) => assert!(receipt.verify(directory).is_err()),
        _ => {}
    }
});
