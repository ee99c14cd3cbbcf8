//! How many pages span the retention period.
//!
//! Pages are counted and not dated, so the time in which a shard stands still ages none of them.

use crate::{Directories, Directory, Round};

impl Directories {
    /// The most pages that can have been made in the retention period that ends with `round`. It reads no
    /// version after `named`, which a replica may lack.
    pub fn kept_pages(&self, named: &Directory, round: Round) -> u64 {
        let Some(mut left) = named.settings.retention_rounds else {
            return u64::MAX;
        };
        let (mut pages, mut end) = (0u64, round.next().0);
        for version in self.iter().take(named.version as usize).rev() {
            let rounds = end.saturating_sub(version.activation.0).min(left);
            let period = version.settings.page_rounds();
            // A new pace may begin at the very end of one of its periods.
            let before = self.version(version.version - 1);
            let is_new = before.is_some_and(|it| it.settings.page_rounds() != period);
            let first = u64::from(is_new && (1..left).contains(&rounds));
            pages += first + (rounds - first).div_ceil(period);
            (end, left) = (end - rounds, left - rounds);
        }
        // What is left is from before the federation began.
        pages + left
    }
}
