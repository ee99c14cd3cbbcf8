//! Where the pages end that relays have pruned. A head is unsigned, so skipping any rests on a certified page.

use lantern_protocol::{Directories, Round};

use crate::transport::Head;

const MAX_EDGE_PAGES: u64 = 16;

/// Replicas prune a page in every round. So many of their oldest are taken to be gone, or a
/// phone on a slow link would ask for each just too late, for ever.
#[derive(Default)]
pub(super) struct Edge {
    pages: u64,
}

impl Edge {
    /// The oldest page that is safe to ask of a replica which says that it holds those from `first`.
    pub fn first_to_ask(&self, Head { first, next }: Head) -> u64 {
        match first {
            0 => 0,
            _ => (first.saturating_add(self.pages)).min(next.saturating_sub(1).max(first)),
        }
    }

    pub fn widen(&mut self) {
        self.pages = (2 * self.pages).clamp(1, MAX_EDGE_PAGES);
    }

    /// Whether some version's retention, in the last round under it, let the pages before `oldest` go.
    pub fn may_be_pruned_before(
        &self,
        directories: &Directories,
        oldest: Round,
        newest: Round,
    ) -> bool {
        let starts = directories.iter().map(|it| it.activation);
        let last_rounds = starts.filter_map(|round| round.0.checked_sub(1).map(Round));
        last_rounds
            .filter(|round| *round < newest)
            .chain([newest])
            .any(|round| {
                let settings = &directories.at(round).settings;
                let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
                let reach = round.0 + gap_rounds * (1 + self.pages);
                (settings.retention_rounds)
                    .is_some_and(|kept| oldest.0.saturating_add(kept) <= reach)
            })
    }
}
