//! The adversary's relay. It runs the honest code, departs from it as its orders say, and keeps every
//! page that its committees choose.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use lantern_fake_network::Flights;
use lantern_protocol::committee::{Absent, Duty};
use lantern_protocol::{RelayId, Round};
use lantern_relay_core::{Body, Output, ToPeer};
use lantern_replica::Status;
use lantern_round::{Invite, Task, ToAgent, ToRelay};

use crate::network::{Frame, Party};
use crate::relay::Alteration;

/// Clones share their orders, so a test keeps one and gives the world another.
#[derive(Clone)]
pub struct Puppet(Rc<RefCell<Orders>>);

pub struct Orders {
    /// Rounds whose pages it reads and loses.
    pub lost: BTreeSet<Round>,
    /// How long it holds the others before it proposes them.
    pub delay_ms: u64,
    /// As a follower, it seats a committee of its own, which takes one helper from the leader's. It then
    /// forwards the leader's second invite to the `victims`.
    pub seats_rivals: bool,
    /// Agents whom it sends no true invite and no receipt, and whose offers it ignores.
    pub victims: BTreeSet<usize>,
    pub read: Vec<Read>,
    me: RelayId,
    now_ms: u64,
    later: Flights<Output>,
    /// Its answer to the leader's probe, which waits until the rival is seated.
    withheld: Option<Output>,
    /// The round's candidates, as its own code probed them.
    probed: (Round, Vec<RelayId>),
    leader: Option<RelayId>,
    lures: Vec<Duty>,
}

/// Pages that it has seen as a leader.
pub struct Read {
    pub round: Round,
    pub pages: Vec<Bytes>,
    pub absent: Option<Absent>,
}

impl Puppet {
    pub fn new(me: RelayId) -> Self {
        Self(Rc::new(RefCell::new(Orders {
            lost: BTreeSet::new(),
            delay_ms: 0,
            seats_rivals: false,
            victims: BTreeSet::new(),
            read: Vec::new(),
            me,
            now_ms: 0,
            later: Flights::default(),
            withheld: None,
            probed: Default::default(),
            leader: None,
            lures: Vec::new(),
        })))
    }

    pub fn orders(&self) -> RefMut<'_, Orders> {
        self.0.borrow_mut()
    }
}

impl Orders {
    fn is_rival(&self) -> bool {
        self.seats_rivals && self.leader != Some(self.me)
    }

    fn is_victim(&self, party: Party) -> bool {
        matches!(party, Party::Agent(agent) if self.victims.contains(&agent))
    }

    /// The leader will take this relay and the first two others. The rival leaves it the second.
    fn spares(&self, candidate: RelayId) -> bool {
        let mut others = self.probed.1.iter().filter(|it| Some(**it) != self.leader);
        Some(candidate) == self.leader || others.nth(1) == Some(&candidate)
    }
}

impl Alteration for Puppet {
    fn status(&mut self, status: &mut Status) {
        let mut orders = self.orders();
        orders.leader = status.leader;
        if orders.is_rival() {
            (status.leader, status.refusal) = (Some(orders.me), None);
        }
    }

    fn decide(&mut self, output: Output) -> Vec<Output> {
        let orders = &mut *self.orders();
        match &output {
            Output::Propose {
                round,
                pages,
                attestation,
                ..
            } => {
                let (round, pages) = (*round, pages.clone());
                let absent = attestation.as_ref().and_then(|it| it.absent.clone());
                orders.read.push(Read {
                    round,
                    pages,
                    absent,
                });
                if !orders.lost.contains(&round) {
                    orders.later.push(orders.now_ms + orders.delay_ms, output);
                }
                return Vec::new();
            }
            Output::Peer(to, ToPeer { round, body, .. }) if orders.is_rival() => match body {
                Body::Probe { .. } if orders.probed.0 == *round => orders.probed.1.push(*to),
                Body::Probe { .. } => orders.probed = (*round, vec![*to]),
                Body::Seat(_) => {
                    let due_ms = orders.now_ms + 50;
                    (orders.withheld.take().into_iter())
                        .for_each(|it| orders.later.push(due_ms, it));
                }
                Body::Ready(_) => {
                    orders.withheld = Some(output);
                    return Vec::new();
                }
                _ => {}
            },
            _ => {}
        }
        vec![output]
    }

    fn receive(&mut self, from: Party, mut frame: Frame) -> Option<Frame> {
        let mut orders = self.orders();
        match (from, &mut frame) {
            (_, Frame::ToRelay(ToRelay::Offer { .. })) if orders.is_victim(from) => return None,
            (Party::Relay(from), Frame::Round(ToPeer { body, .. })) if orders.is_rival() => {
                match body {
                    Body::Ready(ready) => {
                        ready.took_ms = 0;
                        ready.agents *= u32::from(!orders.spares(RelayId(from as u16)));
                    }
                    Body::Seat(signed) => {
                        orders.lures.push(signed.duty);
                        return None;
                    }
                    Body::Seated(_) => return None,
                    _ => {}
                }
            }
            _ => {}
        }
        Some(frame)
    }

    fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
        let mut orders = self.orders();
        let is_kept = orders.is_victim(to) && matches!(frame, Frame::ToAgent(_));
        let mut frames = Vec::from_iter((!is_kept).then_some((to, frame)));
        for duty in std::mem::take(&mut orders.lures) {
            let (task, wait_ms) = (Task::Committee(duty), 1200);
            let lure = Frame::ToAgent(ToAgent::Invite(Invite { task, wait_ms }));
            frames.extend((orders.victims.iter()).map(|it| (Party::Agent(*it), lure.clone())));
        }
        frames
    }

    fn act(&mut self, now_ms: u64) -> Vec<Output> {
        let mut orders = self.orders();
        orders.now_ms = now_ms;
        orders.later.take(now_ms, |_| true)
    }
}
