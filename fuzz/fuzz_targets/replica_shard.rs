//! A shard that elects a leader and certifies rounds, while one replica's messages are edited.
//!
//! A lone replica drops nearly all that it hears, since its gate is shut. Here the gates open.
#![no_main]

use std::sync::Arc;

use bytes::Bytes;
use lantern_fuzz::{FEDERATION, Splice, WITH_COMMITTEE, splice};
use lantern_protocol::committee::{self, Attestation, Duty, Seats};
use lantern_protocol::{
    Directories, Hash, PageNumber, Places, RelayId, Round, Selection, Shard, SignedDirectory,
};
use lantern_replica::{Event, MemoryReplica, Placing, Proposal, Role};

const SHARD: Shard = Shard(0);
const FIRST: Round = Round(1000);
const STEP_MS: u64 = 50;
const STEPS: u64 = 80;

fn propose(
    directory: &SignedDirectory,
    replica: &mut MemoryReplica,
    leader: RelayId,
    round: Round,
    now_ms: u64,
) {
    let columns = committee::MIN_COLUMNS.min(directory.settings.pace);
    let bytes = usize::from(columns) * usize::from(directory.settings.column_bytes);
    let pages = vec![Bytes::from(vec![7; bytes]); directory.settings.buckets_of(SHARD).count()];
    let mut proposal = Proposal {
        round,
        directory: 1,
        columns: pages.clone(),
        attestation: None,
        placing: None,
    };
    if directory.selection() == Selection::Rota {
        let width = usize::from(directory.settings.column_bytes);
        proposal
            .columns
            .iter_mut()
            .for_each(|it| it.truncate(width));
        proposal.placing = Some(Placing {
            places: Places::new(0, [false]),
            is_repeated: false,
        });
        let _ = replica.propose(proposal, now_ms);
        return;
    }
    let mut helpers = directory.candidates(SHARD, round);
    helpers.retain(|id| *id != leader);
    let seats = Seats([leader, helpers[0], helpers[1], helpers[2]]);
    let duty = Duty {
        shard: SHARD,
        round,
        directory: 1,
        seats,
        columns,
    };
    let (pads @ [a, b, c], offers) = ([[1; 16], [2; 16], [3; 16]], Hash::default());
    let mut padded = pages.concat();
    for pad in &pads {
        committee::apply(pad, &mut padded);
    }
    let signatures = [(0, [b, c]), (1, [a, c]), (2, [a, b])].map(|(helper, known): (usize, _)| {
        let identity = &FEDERATION.relays[usize::from(helpers[helper].0)];
        duty.attest(
            identity,
            (&offers, &Default::default()),
            &Hash::of(&[&padded]),
            known,
        )
    });
    let attestation = Attestation {
        seats,
        offers,
        pads,
        absent: Some(Default::default()),
        signatures,
    };
    proposal.attestation = Some(attestation.into());
    let _ = replica.propose(proposal, now_ms);
}

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<(u8, Splice)>)| {
    let (has_committee, liar, edits) = input;
    let directory = match has_committee {
        true => &WITH_COMMITTEE.directory,
        false => &FEDERATION.directory,
    };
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
                propose(directory, replica, id, Round(FIRST.0 + step / 30), now_ms);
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
