//! Places in a queue in which networks take turns.

use std::collections::HashMap;

use lantern_feed::Network;

#[derive(Default)]
pub(super) struct Turns {
    /// Of the one that was served last.
    served: u64,
    next: HashMap<Network, u64>,
}

impl Turns {
    /// A place for this much work. A network that was idle has saved nothing up.
    pub fn take(&mut self, network: Network, work: u64) -> u64 {
        let next = self.next.entry(network).or_default();
        let turn = self.served.max(*next);
        *next = turn + work;
        turn
    }

    pub fn serve(&mut self, turn: u64) {
        self.served = turn;
    }

    /// Forgets the networks that are not ahead, which all are once nothing waits.
    pub fn trim(&mut self, is_idle: bool) {
        self.next.retain(|_, next| *next > self.served && !is_idle);
    }
}
