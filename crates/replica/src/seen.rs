//! How far other relays have seen a shard of one replica go, as releases up to 0.5.0 founded some.
//!
//! Until a rebalance gives that replica a peer, only they can tell it that its disk is old.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{CertifiedPage, Directories, Header, RelayId, Shard};

use crate::message::{Body, Envelope};
use crate::repair::last_repair;

/// How long a replica waits for the other relays, once one has answered.
const SILENCE_MS: u64 = 5_000;

/// A follower's newest page of each such shard.
#[derive(Default)]
pub(crate) struct Seen(BTreeMap<Shard, (Header, Bytes)>);

impl Seen {
    /// Returns whether the page is a lone replica's newest.
    pub fn note(&mut self, directories: &Directories, shard: Shard, page: &Bytes) -> bool {
        if directories.iter().all(|it| it.settings.replicas > 1) {
            return false;
        }
        let Ok(header) = CertifiedPage::decode(page.clone()).map(|it| it.page.header) else {
            return false;
        };
        let is_newest = (directories.version(header.directory))
            .is_some_and(|it| it.settings.replicas == 1)
            && (self.standing(directories, shard)).is_none_or(|it| it.0.number < header.number);
        if is_newest {
            self.0.insert(shard, (header, page.clone()));
        }
        is_newest
    }

    pub fn answer(&self, directories: &Directories, shard: Shard, from: RelayId) -> Option<Bytes> {
        directories.iter().find(|it| it.replicas(shard) == [from])?;
        let answer = Envelope {
            repaired_by: last_repair(directories, shard),
            incarnations: Default::default(),
            wall_ms: 0,
            body: Body::Seen {
                directory: directories.latest().version,
                page: self.standing(directories, shard).map(|it| it.1.clone()),
            },
        };
        Some(answer.encode())
    }

    fn standing(&self, directories: &Directories, shard: Shard) -> Option<&(Header, Bytes)> {
        let newest = self.0.get(&shard);
        newest.filter(|(it, _)| !directories.is_void(shard, it.number, it.directory))
    }
}

/// What the followers have shown a lone replica since its start.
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
        let end_of = |page| {
            let page = CertifiedPage::decode(page).ok()?;
            let header = page.page.header;
            let named = directories.named(header.directory, header.round).ok()?;
            let stands = named.settings.shard_of(header.bucket) == Some(shard)
                && !directories.is_void(shard, header.number, header.directory);
            (stands && page.verify(named).is_ok()).then(|| header.number.0 + 1)
        };
        if directory <= directories.latest().version {
            self.end = self.end.max(page.and_then(end_of).unwrap_or(0));
            self.answered.insert(from);
        }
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
