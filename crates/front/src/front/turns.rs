//! Places in a queue in which networks take turns.

use std::collections::{BTreeMap, HashMap};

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

/// A queue in which networks get equal amounts of work, and each network's items keep their order.
pub struct FairQueue<T> {
    turns: Turns,
    waiting: BTreeMap<(u64, u64), T>,
    pushed: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            turns: Turns::default(),
            waiting: BTreeMap::new(),
            pushed: 0,
        }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, network: Network, work: u64, item: T) {
        self.pushed += 1;
        let turn = self.turns.take(network, work);
        self.waiting.insert((turn, self.pushed), item);
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((turn, _), item) = self.waiting.pop_first()?;
        self.turns.serve(turn);
        if self.is_empty() {
            self.turns = Turns::default();
        }
        Some(item)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[test]
fn a_network_with_long_items_gets_no_more_work_than_one_with_short_ones() {
    let mut queue = FairQueue::default();
    (0..3).for_each(|_| queue.push(Network(0), 30, 'L'));
    (0..6).for_each(|_| queue.push(Network(1), 10, 's'));
    let order = String::from_iter(std::iter::from_fn(|| queue.pop()));
    assert_eq!(order, "LsssLsssL");
}
