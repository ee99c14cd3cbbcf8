//! Starting a shard's log again from the page that a signed repair names.
//!
//! Every replica makes the same new log from the directory alone, and messages name the repair that
//! they follow, so nothing from the old log reaches the new one. A replica is trusted as far as it was
//! before: one that lost its disk may have voted in the new log already.

use lantern_protocol::{Directories, PageNumber, Shard};

use crate::chain::Chain;
use crate::log::Log;
use crate::membership::Membership;
use crate::position::Position;
use crate::recovery::Trust;
use crate::store::{Image, Pages, Store};

/// A clock by which a repair is further off than this is more likely slow.
const LONGEST_NOTICE_MS: u64 = 600_000;

/// The version that made the shard's last repair, or 0.
pub fn last_repair(directories: &Directories, shard: Shard) -> u32 {
    directories
        .repairs(shard)
        .next_back()
        .map_or(0, |(by, _)| by.version)
}

/// No page follows a repair before that takes effect, so a disk that was lost by then has forgotten none.
pub(crate) fn excuse(
    directories: &Directories,
    shard: Shard,
    image: &mut Image,
    (now_ms, lost_for_ms): (u64, u64),
) {
    let is_in_time = directories
        .repairs(shard)
        .next_back()
        .is_some_and(|(by, _)| {
            let lost_ms = now_ms.saturating_sub(lost_for_ms);
            (lost_ms..now_ms + LONGEST_NOTICE_MS)
                .contains(&by.settings.round_start_ms(by.activation))
        });
    if is_in_time && image.promises.trust == Trust::Lost {
        image.promises.trust = Trust::Excused;
    }
}

/// Drops what repairs have made void, if that has not been done.
pub(crate) fn apply(
    directories: &Directories,
    shard: Shard,
    image: &mut Image,
    store: &mut impl Store,
) {
    let Some((by, repair)) = directories.repairs(shard).next_back() else {
        return;
    };
    // No page is stored after a void one, so the newest speaks for all.
    let archive = store.archive();
    let newest = archive.pages().next_back().and_then(|it| archive.get(it));
    let named = newest.and_then(|page| page.directory()).unwrap_or(u32::MAX);
    let later = directories
        .repairs(shard)
        .filter(|(by, _)| by.version > named);
    if let Some(PageNumber(first)) = later.map(|(_, repair)| repair.page).min() {
        store.discard_from(first);
    }
    if image.log.base.repaired_by < by.version {
        let next_page = repair.page.0;
        tracing::warn!(%shard, page = next_page, "the directory repairs this shard; going on from that page");
        image.log = Log::starting_at(Chain {
            applied: Position {
                term: 1,
                index: next_page + 1,
            },
            membership: Membership::founding(by.version, by.replicas(shard).to_vec()),
            first_page: image.log.base.first_page.min(next_page),
            next_page,
            last_round: repair.last_round,
            heads: repair.heads.clone(),
            directory: by.version,
            repaired_by: by.version,
            ..Chain::default()
        });
        (image.commit, image.promises.pledges) = (next_page + 1, Default::default());
        image.promises.term = image.promises.term.max(1);
    }
}
