//! How few pages a replica may have kept.

use lantern_protocol::{Directories, Round};

/// No more than [`Directories::kept_pages`] gives for `since` or any later round, under `version` or any later one.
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
