//! How many pages span the retention period.
//!
//! Pages are counted and not dated, so the time in which a shard stands still ages none of them.

use lantern_protocol::{Directories, Directory, Round};

/// The most pages that can have been made in the retention period that ends with `round`. It reads no
/// version after `named`, which a replica may lack.
pub(crate) fn kept_pages(directories: &Directories, named: &Directory, round: Round) -> u64 {
    let Some(mut left) = named.settings.retention_rounds else {
        return u64::MAX;
    };
    let (mut pages, mut end) = (0u64, round.next().0);
    for version in directories.iter().take(named.version as usize).rev() {
        let rounds = end.saturating_sub(version.activation.0).min(left);
        let period = version.settings.page_rounds();
        // A new pace may begin at the very end of one of its periods.
        let before = directories.version(version.version - 1);
        let is_new = before.is_some_and(|it| it.settings.page_rounds() != period);
        let first = u64::from(is_new && (1..left).contains(&rounds));
        pages += first + (rounds - first).div_ceil(period);
        (end, left) = (end - rounds, left - rounds);
    }
    // What is left is from before the federation began.
    pages + left
}

/// No more than [`kept_pages`] gives for `since` or any later round, under `version` or any later one.
pub(crate) fn fewest_kept_pages(directories: &Directories, version: u32, since: Round) -> u64 {
    let later = directories.iter().filter(|it| it.version >= version);
    let retentions = later.filter_map(|it| it.settings.retention_rounds);
    retentions.min().map_or(u64::MAX, |rounds| {
        let oldest = directories
            .at(Round(since.0.saturating_sub(rounds)))
            .version;
        let paced = directories
            .iter()
            .filter(|it| it.version >= oldest.min(version));
        rounds.div_ceil(paced.map(|it| it.settings.page_rounds()).max().unwrap_or(1))
    })
}
