//! Where the pages end that relays have pruned. A head is unsigned, so skipping any rests on a certified page.

use lantern_protocol::{Directories, Directory, Header, Round};

use crate::transport::Head;

const MAX_EDGE_PAGES: u64 = 16;

/// Replicas prune a page in every round. So many of their oldest are taken to be gone, or a
/// phone on a slow link would ask for each just too late, for ever.
#[derive(Default)]
pub(super) struct Edge {
    pages: u64,
}

/// Whether the pages before one may have been pruned.
#[derive(PartialEq)]
pub(super) enum Proof {
    Holds,
    Fails,
    /// This page's header will help to tell.
    Needs(u64),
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

    /// Whether a retention let the pages before `oldest` go. `later` are certified, and in order.
    pub fn prove(&self, directories: &Directories, oldest: &Header, later: &[Header]) -> Proof {
        let has_aged = |version: &Directory, round: Round| {
            let settings = &version.settings;
            let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
            let reach = round.0 + gap_rounds * (1 + self.pages);
            (settings.retention_rounds)
                .is_some_and(|kept| oldest.round.0.saturating_add(kept) <= reach)
        };
        let lets_go = |version: u32, page: u64, round: Round| {
            directories.version(version).is_some_and(|named| {
                let first = (page + 1).saturating_sub(directories.kept_pages(named, round));
                has_aged(named, round) || (first > 0 && oldest.number.0 <= first + self.pages)
            })
        };
        // A version lasts for at least as long as was planned. Only pages can show that it lasted longer.
        let newest = later.last().unwrap_or(oldest).round;
        let ends = directories
            .iter()
            .filter_map(|it| it.activation.0.checked_sub(1).map(Round));
        let mut planned = ends.filter(|round| *round < newest).chain([newest]);
        if planned.any(|round| has_aged(directories.at(round), round))
            || later
                .iter()
                .any(|it| lets_go(it.directory, it.number.0, it.round))
        {
            return Proof::Holds;
        }
        let may_hold_proof = |(before, after): &(&Header, &Header)| {
            let last = after.number.0.saturating_sub(1);
            before.number.0 < last
                && (before.directory..after.directory)
                    .any(|it| lets_go(it, last, before.round) || lets_go(it, last, after.round))
        };
        match std::iter::once(oldest)
            .chain(later)
            .zip(later)
            .find(may_hold_proof)
        {
            Some((before, after)) => Proof::Needs(before.number.0.midpoint(after.number.0)),
            None => Proof::Fails,
        }
    }
}
