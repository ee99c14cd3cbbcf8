//! A shard that elects a leader and certifies rounds, while one replica's messages are edited.
//!
//! A lone replica drops nearly all that it hears, since its gate is shut. Here the gates open.
#![no_main]

use std::sync::Arc;

use bytes::Bytes;
use lantern_fuzz::{FEDERATION, Splice, splice};
use lantern_protocol::{Directories, PageNumber, Places, Round, Shard, SignedDirectory};
use lantern_replica::{Event, MemoryReplica, Placing, Proposal, Role};

const SHARD: Shard = Shard(0);
const FIRST: Round = Round(1000);
const STEP_MS: u64 = 50;
const STEPS: u64 = 80;

fn propose(directory: &SignedDirectory, replica: &mut MemoryReplica, round: Round, now_ms: u64) {
    let page = Bytes::from(vec![7; directory.settings.column_bytes.into()]);
    let proposal = Proposal {
        round,
        directory: 1,
        columns: vec![page; directory.settings.buckets_of(SHARD).count()],
        attestation: None,
        placing: Some(Placing {
            places: Places::new(0, [false]),
            is_repeated: false,
        }),
    };
    let _ = replica.propose(proposal, now_ms);
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Splice)>)| {
    let ((liar, edits), directory) = (input, &FEDERATION.directory);
    let (ids, start_ms) = (
        directory.replicas(SHARD),
        directory.settings.round_start_ms(FIRST),
    );
    let liar = ids[usize::from(liar) % ids.len()];
    let directories = Directories::new(directory.clone()).unwrap();
    let mut replicas = Vec::from_iter(ids.iter().map(|&id| {
        let identity = Arc::new(FEDERATION.relays[usize::from(id.0)].clone());
        MemoryReplica::new(
            SHARD,
            id,
            identity,
            directories.clone(),
            id.0.into(),
            start_ms,
        )
    }));
    let mut sent = 0;
    for step in 0..STEPS {
        let now_ms = start_ms + step * STEP_MS;
        let mut flying = Vec::new();
        for (&id, replica) in ids.iter().zip(&mut replicas) {
            if step % 30 == 10 && replica.status().role == Role::Leader {
                propose(directory, replica, Round(FIRST.0 + step / 30), now_ms);
            }
            for event in replica.poll(now_ms) {
                if let Event::Send { to, message } = event {
                    flying.push((id, to, message.to_vec()));
                }
            }
        }
        for (from, to, mut message) in flying {
            if from == liar {
                for (_, edit) in edits.iter().filter(|edit| usize::from(edit.0) == sent) {
                    message = splice(&message, edit);
                }
                sent += 1;
            }
            if let Some(place) = ids.iter().position(|id| *id == to) {
                replicas[place].deliver(from, &message, now_ms);
            }
        }
    }
    let has_page = |replica: &MemoryReplica| replica.certified(PageNumber(0)).is_some();
    assert!(!edits.is_empty() || replicas.iter().all(has_page));
});
