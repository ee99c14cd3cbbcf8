//! Relays outside a shard that stand in for its missing replicas against a fork.
//!
//! A witness vouches for one page of each number: the first that a majority of the replicas confirm
//! to it. It is asked only while a shard of three or five is down to a bare majority, sees only hashes, and keeps
//! them only in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::{Directories, Directory, Hash, RelayId, Shard};

use crate::message::{Body, Envelope, RecallRequest, SEEN_REQUEST, WitnessRequest};
use crate::repair::last_repair;
use crate::seen::Seen;

/// When a tenth of the relays are down, a majority of five is up 99 times in 100.
const WITNESSES: usize = 5;
/// Twice the rounds that a leader lets wait for their certificates.
const PAGES_REMEMBERED: usize = 32;

/// The shard's witnesses, each of a cooperative that has no replica of it. A change to the list of
/// relays changes few of them.
pub(crate) fn witnesses(directory: &Directory, shard: Shard) -> Vec<RelayId> {
    let mut outside = Vec::from_iter(directory.relays.iter().map(|relay| relay.id));
    outside.sort_by_cached_key(|id| {
        Hash::of(&[
            b"lantern witness\0",
            &shard.0.to_be_bytes(),
            &id.0.to_be_bytes(),
        ])
        .0
    });
    let mut taken = directory.replicas(shard).to_vec();
    outside.retain(|&id| {
        let is_new = taken.len() < directory.replicas(shard).len() + WITNESSES
            && taken
                .iter()
                .all(|&other| directory.are_independent(id, other));
        taken.extend(is_new.then_some(id));
        is_new
    });
    outside
}

/// One relay's part as a witness, for all shards.
#[derive(Default)]
pub struct Witness {
    shards: BTreeMap<Shard, Witnessed>,
    seen: Seen,
}

#[derive(Default)]
struct Witnessed {
    /// The shard's last repair, after which its page numbers are used again.
    repaired_by: u32,
    confirmed: BTreeMap<RelayId, BTreeMap<u64, Hash>>,
    vouched: BTreeMap<u64, Hash>,
    /// It no longer knows what it said of pages before this one, so it opposes them all.
    forgotten_before: u64,
}

impl Witness {
    /// Takes a round's pages. Returns whether it is the newest of a shard with one replica, which
    /// asks for it after a restart.
    pub fn note_pages(&mut self, directories: &Directories, shard: Shard, pages: &[Bytes]) -> bool {
        self.seen.note(directories, shard, pages)
    }

    /// The answers to send, or `None` if the message is for a replica.
    pub fn handle(
        &mut self,
        directories: &Directories,
        shard: Shard,
        from: RelayId,
        message: &[u8],
    ) -> Option<Vec<(RelayId, Bytes)>> {
        let wanted = RecallRequest::decode(message).map(|it| it.0);
        if message == SEEN_REQUEST || wanted.is_some() {
            let answer = self.seen.answer((directories, shard), from, wanted);
            return Some(Vec::from_iter(answer.map(|answer| (from, answer))));
        }
        let request = WitnessRequest::decode(message)?;
        let repaired_by = last_repair(directories, shard);
        let directory = directories
            .version(request.directory)
            .filter(|it| it.version >= repaired_by && it.replicas(shard).contains(&from));
        let Some(directory) = directory else {
            return Some(Vec::new());
        };
        let witnessed = self.shards.entry(shard).or_default();
        if witnessed.repaired_by != repaired_by {
            *witnessed = Witnessed {
                repaired_by,
                ..Witnessed::default()
            };
        }
        let WitnessRequest { number, hash, .. } = request;
        let (audience, hash) = match witnessed.known(number) {
            Some(known) => (vec![from], known),
            None => (witnessed.note(directory, shard, from, &request), hash),
        };
        let answer = Envelope {
            repaired_by,
            incarnations: Default::default(),
            wall_ms: 0,
            body: Body::Vouch { number, hash },
        }
        .encode();
        Some(
            audience
                .into_iter()
                .map(|to| (to, answer.clone()))
                .collect(),
        )
    }
}

impl Witnessed {
    fn known(&self, number: u64) -> Option<Hash> {
        let forgotten = (number < self.forgotten_before).then(Hash::default);
        self.vouched.get(&number).copied().or(forgotten)
    }

    /// Returns the replicas that have confirmed the page, if they have just become a majority.
    fn note(
        &mut self,
        directory: &Directory,
        shard: Shard,
        from: RelayId,
        request: &WitnessRequest,
    ) -> Vec<RelayId> {
        let WitnessRequest { number, hash, .. } = *request;
        let own = self.confirmed.entry(from).or_default();
        own.insert(number, hash);
        if own.len() > PAGES_REMEMBERED {
            own.pop_first();
        }
        let mut agreed = directory.replicas(shard).to_vec();
        agreed.retain(|id| self.confirmed.get(id).and_then(|all| all.get(&number)) == Some(&hash));
        if agreed.len() < directory.settings.majority() {
            return Vec::new();
        }
        self.vouched.insert(number, hash);
        if self.vouched.len() > PAGES_REMEMBERED {
            self.forgotten_before = self.vouched.pop_first().map_or(0, |(oldest, _)| oldest + 1);
        }
        agreed
    }
}
