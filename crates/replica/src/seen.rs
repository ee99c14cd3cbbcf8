//! What a relay has seen of shards that have one replica, in case that comes back with an old disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::feed::RECENT_PAGES;
use lantern_protocol::{CertifiedPage, Directories, PageNumber, RelayId, Shard};

use crate::message::{Body, Envelope, RecallRequest};
use crate::repair::last_repair;

/// Each shard's recent rounds by number: the version that they name, and their pages.
#[derive(Default)]
pub(crate) struct Seen(BTreeMap<Shard, BTreeMap<u64, (u32, Vec<Bytes>)>>);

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
        rounds.insert(header.number.0, (header.directory, pages.to_vec()));
        if rounds.len() as u64 > RECENT_PAGES {
            rounds.pop_first();
        }
        rounds.keys().next_back() == Some(&header.number.0)
    }

    pub fn answer(
        &mut self,
        directories: &Directories,
        (shard, from): (Shard, RelayId),
        RecallRequest { number }: RecallRequest,
    ) -> Option<Bytes> {
        directories.iter().find(|it| it.replicas(shard) == [from])?;
        let rounds = self.standing(directories, shard);
        let pages = match (rounds.get(&number), rounds.range(number..).next_back()) {
            (Some((_, pages)), _) => pages.clone(),
            (None, Some((_, (_, newest)))) => newest[..1].to_vec(),
            (None, None) => Vec::new(),
        };
        let answer = Envelope {
            repaired_by: last_repair(directories, shard),
            incarnations: Default::default(),
            wall_ms: 0,
            body: Body::Recalled {
                number,
                directory: directories.latest().version,
                pages,
            },
        };
        Some(answer.encode())
    }

    fn standing(
        &mut self,
        directories: &Directories,
        shard: Shard,
    ) -> &mut BTreeMap<u64, (u32, Vec<Bytes>)> {
        let rounds = self.0.entry(shard).or_default();
        rounds
            .retain(|number, (named, _)| !directories.is_void(shard, PageNumber(*number), *named));
        rounds
    }
}
