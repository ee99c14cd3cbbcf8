//! How far other relays have seen a shard of one replica go, as releases up to 0.5.0 founded some.
//!
//! Until a rebalance gives that replica a peer, only they can tell it that its disk is old, and give the pages back.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::feed::RECENT_PAGES;
use lantern_protocol::{CertifiedPage, Directories, Hash, Header, RelayId, Shard};

use crate::message::{Body, Envelope};
use crate::repair::last_repair;

/// How long a replica waits for the other relays, once one has answered.
const SILENCE_MS: u64 = 5_000;

/// By number, each with the header of its first page.
type Rounds = BTreeMap<u64, (Header, Vec<Bytes>)>;

/// A follower's recent rounds of each such shard.
#[derive(Default)]
pub(crate) struct Seen(BTreeMap<Shard, Rounds>);

impl Seen {
    /// Returns whether the round is a lone replica's newest.
    pub fn note(&mut self, directories: &Directories, shard: Shard, pages: &[Bytes]) -> bool {
        if directories.iter().all(|it| it.settings.replicas > 1) {
            return false;
        }
        let first = pages.first().cloned().map(CertifiedPage::decode);
        let Some(header) = first.and_then(Result::ok).map(|it| it.page.header) else {
            return false;
        };
        if (directories.version(header.directory)).is_none_or(|it| it.settings.replicas > 1) {
            return false;
        }
        let rounds = self.standing(directories, shard);
        let is_newest = rounds.range(header.number.0..).next().is_none();
        if is_newest {
            rounds.insert(header.number.0, (header, pages.to_vec()));
        }
        if rounds.len() as u64 > RECENT_PAGES {
            rounds.pop_first();
        }
        is_newest
    }

    /// Answers with the round that is `wanted`, or else shows the newest.
    pub fn answer(
        &mut self,
        (directories, shard): (&Directories, Shard),
        from: RelayId,
        wanted: Option<u64>,
    ) -> Option<Bytes> {
        directories.iter().find(|it| it.replicas(shard) == [from])?;
        let rounds = self.standing(directories, shard);
        let body = match wanted {
            Some(number) => Body::Recalled(rounds.get(&number)?.1.clone()),
            None => Body::Seen {
                directory: directories.latest().version,
                page: rounds.values().next_back().map(|it| it.1[0].clone()),
            },
        };
        let answer = Envelope {
            repaired_by: last_repair(directories, shard),
            incarnations: Default::default(),
            wall_ms: 0,
            body,
        };
        Some(answer.encode())
    }

    fn standing(&mut self, directories: &Directories, shard: Shard) -> &mut Rounds {
        let rounds = self.0.entry(shard).or_default();
        rounds.retain(|_, (it, _)| !directories.is_void(shard, it.number, it.directory));
        rounds
    }
}

/// A certified page of this shard that is not void, and its head.
pub(crate) fn verify(
    directories: &Directories,
    shard: Shard,
    page: Bytes,
) -> Option<(CertifiedPage, Hash)> {
    let page = CertifiedPage::decode(page).ok()?;
    let header = page.page.header;
    let named = directories.named(header.directory, header.round).ok()?;
    let head = page.verify(named).ok()?;
    let stands = named.settings.shard_of(header.bucket) == Some(shard)
        && !directories.is_void(shard, header.number, header.directory);
    stands.then_some((page, head))
}

/// What a replica has been shown since its start: by agents, and if it is alone, by the followers.
#[derive(Default)]
pub(crate) struct Shown {
    answered: BTreeSet<RelayId>,
    /// One past the newest certified page.
    end: u64,
}

impl Shown {
    /// A relay that holds a later version may know of other replicas, so it counts once that is here.
    pub fn note(
        &mut self,
        (directories, shard): (&Directories, Shard),
        (from, directory): (RelayId, u32),
        page: Option<Bytes>,
    ) {
        let end_of = |page| Some(verify(directories, shard, page)?.0.page.header.number.0 + 1);
        if directory <= directories.latest().version {
            self.end = self.end.max(page.and_then(end_of).unwrap_or(0));
            self.answered.insert(from);
        }
    }

    pub fn note_end(&mut self, end: u64) {
        self.end = self.end.max(end);
    }

    pub fn has_answered(&self, relay: RelayId) -> bool {
        self.answered.contains(&relay)
    }

    /// Certified pages that a log of so many lacks.
    pub fn beyond(&self, pages_logged: u64) -> u64 {
        self.end.saturating_sub(pages_logged)
    }

    /// Whether enough have answered, and none knows of a page that the log lacks.
    pub fn bears_out(&self, pages_logged: u64, followers: &[RelayId], waited_ms: u64) -> bool {
        let has_enough = followers.iter().all(|it| self.has_answered(*it))
            || waited_ms >= SILENCE_MS && !self.answered.is_empty();
        has_enough && self.beyond(pages_logged) == 0
    }
}
