//! The messages that the peer does not have yet, and which should go next.
//!
//! A message keeps its room until all before it have arrived too. That bounds what an honest sender
//! can make the receiver hold.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use lantern_protocol::Stretch;

use super::frame::Header;
use super::kinds::{Order, Traffic};
use super::uplink::Claim;

/// Shorter messages overtake longer ones at these lengths: confirmations pass pages, and those pass
/// the light pace's entries and a replica's catching up.
const CLASS_BYTES: [usize; 2] = [32 << 10, 256 << 10];

/// Which of the two allowances a message counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Live,
    /// An eighth of the other, so that a backlog adds little to the wait of a live message.
    Backlog,
}

/// The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub is_bulk: bool,
    pub class: u8,
}

pub struct Outgoing {
    /// The first has not arrived.
    queue: VecDeque<Message>,
    /// How many messages have left the queue.
    retired: u64,
    last_within: HashMap<Order, u64>,
    /// Those that no path has been given.
    unsent: BTreeSet<(Rank, u64)>,
    used_bytes: [usize; 2],
    queued_bytes: usize,
    /// What QUIC has been given and the peer has not acknowledged: of bursts, and of bulk.
    flying_bytes: [usize; 2],
    pub claim: Claim,
    /// This end's own, which each message tells the peer.
    pub stretch: Stretch,
}

pub struct Message {
    pub header: Header,
    pub bytes: Bytes,
    pub rank: Rank,
    room: Room,
    cost_bytes: usize,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unsent,
    Flying,
    Arrived,
}

impl Outgoing {
    pub fn new(claim: Claim) -> Self {
        Self {
            queue: VecDeque::new(),
            retired: 0,
            last_within: HashMap::new(),
            unsent: BTreeSet::new(),
            used_bytes: [0; 2],
            queued_bytes: 0,
            flying_bytes: [0; 2],
            claim,
            stretch: Stretch::NONE,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn flying_bytes(&self) -> [usize; 2] {
        self.flying_bytes
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether bulk waits for another link's turn to end.
    pub fn awaits_turn(&self) -> bool {
        self.flying_bytes[1] == 0 && self.unsent.last().is_some_and(|(rank, _)| rank.is_bulk)
    }

    pub fn has_backlog_room(&self, traffic: Traffic) -> bool {
        self.used_bytes[Room::Backlog as usize] < traffic.backlog_bytes()
    }

    /// False if there is no room.
    pub fn push(
        &mut self,
        now: Instant,
        traffic: Traffic,
        (room, order): (Room, Order),
        bytes: Bytes,
    ) -> bool {
        let (used, cost_bytes) = (self.used_bytes[room as usize], traffic.cost(bytes.len()));
        let fits = match room {
            Room::Live => used + cost_bytes <= traffic.queue_bytes(),
            Room::Backlog => self.has_backlog_room(traffic),
        };
        if !fits {
            return false;
        }
        self.used_bytes[room as usize] += cost_bytes;
        self.queued_bytes += bytes.len();
        let number = self.retired + self.queue.len() as u64 + 1;
        let after = match order {
            Order::Any => None,
            Order::Within(_) | Order::Piped(_) => self.last_within.insert(order, number),
        };
        let own_rank = Rank {
            is_bulk: !self.claim.charge(now, bytes.len()),
            class: CLASS_BYTES.partition_point(|limit| *limit < bytes.len()) as u8,
        };
        let earlier = after.and_then(|after| self.message(after));
        let rank = earlier.map_or(own_rank, |earlier| own_rank.max(earlier.rank));
        self.unsent.insert((rank, number));
        let back = after.map_or(0, |after| number - after);
        self.queue.push_back(Message {
            header: Header {
                number,
                back,
                is_piped: matches!(order, Order::Piped(_)),
                stretch: self.stretch,
            },
            bytes,
            rank,
            room,
            cost_bytes,
            state: State::Unsent,
        });
        true
    }

    pub fn may_take_oldest(&mut self) -> bool {
        (self.queue.front()).is_some_and(|it| !it.rank.is_bulk || self.claim.has_turn(true))
    }

    /// The oldest message, for TCP, which delivers it or ends the link.
    pub fn take_oldest(&mut self, now: Instant) -> Option<(Header, Bytes)> {
        let message = self.may_take_oldest().then(|| &self.queue[0])?;
        let (header, bytes, rank) = (message.header, message.bytes.clone(), message.rank);
        self.unsent.remove(&(rank, header.number));
        if rank.is_bulk {
            self.claim.use_turn(bytes.len());
        }
        self.handle_arrived(now, header.number);
        Some((header, bytes))
    }

    /// Gives `open` the chance to open a stream, if a message may go now. Bulk goes only in this link's
    /// turn, and so little at once that it cannot use up the peer's receive window.
    pub fn take_next<T>(
        &mut self,
        traffic: Traffic,
        open: impl FnOnce() -> Option<T>,
    ) -> Option<(T, &Message)> {
        let &(rank, number) = self.unsent.first()?;
        let (at, flying) = (self.position(number)?, self.flying_bytes[1]);
        let is_crowded = flying >= traffic.backlog_bytes() && rank.class > 0;
        if rank.is_bulk && (is_crowded || !self.claim.has_turn(flying == 0)) {
            return None;
        }
        let (stream, length) = (open()?, self.queue[at].bytes.len());
        if rank.is_bulk {
            self.claim.use_turn(length);
        }
        self.unsent.pop_first();
        self.flying_bytes[usize::from(rank.is_bulk)] += length.max(1);
        self.queue[at].state = State::Flying;
        Some((stream, &self.queue[at]))
    }

    pub fn handle_arrived(&mut self, now: Instant, number: u64) {
        let Some(at) = self.position(number) else {
            return;
        };
        let message = &mut self.queue[at];
        let state = std::mem::replace(&mut message.state, State::Arrived);
        if state == State::Flying {
            self.flying_bytes[usize::from(message.rank.is_bulk)] -= message.bytes.len().max(1);
        }
        let has_more = self.unsent.last().is_some_and(|(rank, _)| rank.is_bulk);
        if message.rank.is_bulk && self.flying_bytes[1] == 0 && !has_more {
            self.claim.end_turn();
        }
        self.queued_bytes -= std::mem::take(&mut message.bytes).len();
        self.claim.settle(now);
        while let Some(message) = self.queue.pop_front_if(|it| it.state == State::Arrived) {
            self.used_bytes[message.room as usize] -= message.cost_bytes;
            self.retired += 1;
        }
    }

    /// QUIC will deliver no more of what it was given.
    pub fn recall(&mut self) {
        for message in self.queue.iter_mut().filter(|it| it.state == State::Flying) {
            message.state = State::Unsent;
            self.unsent.insert((message.rank, message.header.number));
        }
        self.flying_bytes = [0; 2];
        self.claim.end_turn();
    }

    pub fn message(&self, number: u64) -> Option<&Message> {
        self.queue.get(self.position(number)?)
    }

    fn position(&self, number: u64) -> Option<usize> {
        Some(number.checked_sub(self.retired + 1)? as usize)
    }
}
