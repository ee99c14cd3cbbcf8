//! The adversary's relay. It runs the honest code, departs from it as its orders say, and keeps every
//! page that it makes.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use lantern_fake_network::Flights;
use lantern_protocol::Round;
use lantern_relay_core::Output;
use lantern_round::ToRelay;

use crate::network::{Frame, Party};
use crate::relay::Alteration;

/// Clones share their orders, so a test keeps one and gives the world another.
#[derive(Clone, Default)]
pub struct Puppet(Rc<RefCell<Orders>>);

#[derive(Default)]
pub struct Orders {
    /// Rounds whose pages it reads and loses.
    pub lost: BTreeSet<Round>,
    /// How long it holds the others before it proposes them.
    pub delay_ms: u64,
    /// Agents whom it sends no invite and no receipt, and whose offers it ignores.
    pub victims: BTreeSet<usize>,
    pub read: Vec<Read>,
    now_ms: u64,
    later: Flights<Output>,
}

/// Pages that it has seen as a leader.
pub struct Read {
    pub round: Round,
    pub pages: Vec<Bytes>,
}

impl Puppet {
    pub fn orders(&self) -> RefMut<'_, Orders> {
        self.0.borrow_mut()
    }
}

impl Orders {
    fn is_victim(&self, party: Party) -> bool {
        matches!(party, Party::Agent(agent) if self.victims.contains(&agent))
    }
}

impl Alteration for Puppet {
    fn decide(&mut self, output: Output) -> Vec<Output> {
        let Output::Propose { round, pages, .. } = &output else {
            return vec![output];
        };
        let (orders, round, pages) = (&mut *self.orders(), *round, pages.clone());
        orders.read.push(Read { round, pages });
        if !orders.lost.contains(&round) {
            orders.later.push(orders.now_ms + orders.delay_ms, output);
        }
        Vec::new()
    }

    fn receive(&mut self, from: Party, frame: Frame) -> Option<Frame> {
        let is_offer = matches!(frame, Frame::ToRelay(ToRelay::Offer { .. }));
        (!(is_offer && self.orders().is_victim(from))).then_some(frame)
    }

    fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
        Vec::from_iter((!self.orders().is_victim(to)).then_some((to, frame)))
    }

    fn act(&mut self, now_ms: u64) -> Vec<Output> {
        let mut orders = self.orders();
        orders.now_ms = now_ms;
        orders.later.take(now_ms, |_| true)
    }
}
