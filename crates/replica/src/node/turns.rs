//! Where the rota goes on after all that is in the log.

use lantern_protocol::{CertifiedPage, NextTurn, Round};

use super::state::Node;
use crate::store::Store;

/// More than the pages in a row that can be out of turn.
const RECALLED_PAGES: u64 = 4;

impl<S: Store> Node<S> {
    /// A leader's whole log is committed unless it loses the lead, and then the next goes by its own.
    pub(super) fn next_turn(&self) -> NextTurn {
        let logged = self.log().proposals_after(self.chain.applied.index);
        logged.fold(self.chain.next_turn.or(self.recalled_turn), |next, it| {
            let directory = self.setup.directories.version(it.directory);
            directory.map_or(next, |directory| it.moves(next, directory))
        })
    }

    pub(super) fn logged_round(&self) -> Option<Round> {
        let mut logged = self.log().proposals_after(self.chain.applied.index);
        (logged.next_back().map(|it| it.round)).max(self.chain.last_round)
    }

    /// A log that a repair began has no turn, but the pages before it show theirs.
    pub(super) fn recall_turn(&mut self) {
        if self.chain.repaired_by == 0 || self.chain.next_turn != NextTurn::default() {
            return;
        }
        let after = |next: NextTurn, number| {
            let (_, bytes) = self.store.get(number)?.pages.pop()?;
            let page = CertifiedPage::decode(bytes).ok()?.page;
            let directory = self.setup.directories.version(page.header.directory)?;
            Some(next.after(directory, page.places.as_ref()?.turn, page.columns().len()))
        };
        let numbers = self.chain.next_page.saturating_sub(RECALLED_PAGES)..self.chain.next_page;
        self.recalled_turn = numbers.fold(NextTurn::default(), |next, it| {
            after(next, it).unwrap_or(next)
        });
    }
}
