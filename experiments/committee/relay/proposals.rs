//! Pages on their way from a committee to the shard's log.
//!
//! The lead may move while a committee works. Its pages carry the helpers' signatures, so any replica
//! can propose them, and a handover or a needless election costs no round.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lantern_protocol::committee::Attestation;
use lantern_protocol::{Directories, RelayId, Round, Shard};
use lantern_replica::Refusal::{NoMajority, NotLeader};
use lantern_round::{Refusal, Schedule};

use crate::message::Body;
use crate::output::Output;
use crate::pace::Surroundings;

#[derive(Default)]
pub(crate) struct Proposals(BTreeMap<(Shard, Round), (Vec<Bytes>, Box<Attestation>)>);

impl Proposals {
    pub fn hold(&mut self, key: (Shard, Round), pages: Vec<Bytes>, attestation: Box<Attestation>) {
        self.0.insert(key, (pages, attestation));
    }

    /// Proposes each, or passes it to the leader. With no leader it waits until the round expires.
    /// It also waits while it `would_overtake` an earlier round, which the log would then refuse.
    pub fn release(
        &mut self,
        me: RelayId,
        (directories, surroundings): (&Directories, &Surroundings),
        would_overtake: impl Fn((Shard, Round)) -> bool,
        outputs: &mut VecDeque<Output>,
    ) {
        for (key, (pages, attestation)) in std::mem::take(&mut self.0) {
            let (shard, round) = key;
            let schedule = Schedule::of(directories.latest(), shard, round);
            let is_open =
                (schedule.earliest_ms()..schedule.last_expiry_ms).contains(&surroundings.now_ms);
            let status = surroundings.replicas.get(&shard).filter(|_| is_open);
            let is_ours = attestation.seats.leader() == me;
            match status.map(|it| (it.leader, it.refusal)) {
                Some(_) if would_overtake(key) => self.hold(key, pages, attestation),
                Some((Some(leader), _)) if leader != me && is_ours => {
                    outputs.push_back(Output::tell(leader, key, Body::Chosen(pages, attestation)));
                }
                Some((_, Some(NotLeader | NoMajority))) => self.hold(key, pages, attestation),
                Some(_) => outputs.push_back(Output::Propose {
                    shard,
                    round,
                    directory: directories.at(round).version,
                    pages,
                    attestation: Some(attestation),
                    placing: None,
                }),
                None => outputs.push_back(Output::lost(key, Refusal::NoMajority)),
            }
        }
    }
}
