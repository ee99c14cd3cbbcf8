//! Delivering each whole message once, after the one that it names, whichever path brought it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lantern_protocol::Stretch;

use super::frame::Header;
use super::kinds::{Fault, LEAST_COST_BYTES, MAX_FRAME_BYTES, Traffic};

#[derive(Debug, PartialEq, Eq)]
pub struct Delivery {
    pub is_piped: bool,
    pub bytes: Bytes,
}

pub struct Incoming {
    /// Every message up to this one has been delivered.
    floor: u64,
    delivered_above: BTreeSet<u64>,
    /// By the number that each waits for, and its own.
    waiting: BTreeMap<(u64, u64), Delivery>,
    waiting_bytes: usize,
    ready: VecDeque<Delivery>,
    ready_bytes: usize,
    pub max_message_bytes: usize,
    /// What the peer last said of itself.
    pub stretch: Stretch,
}

impl Default for Incoming {
    fn default() -> Self {
        Self {
            floor: 0,
            delivered_above: BTreeSet::new(),
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            ready: VecDeque::new(),
            ready_bytes: 0,
            max_message_bytes: MAX_FRAME_BYTES,
            stretch: Stretch::NONE,
        }
    }
}

impl Incoming {
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The next message, unless it is a detour's.
    pub fn peek(&self) -> Option<&Bytes> {
        Some(&self.ready.front().filter(|it| !it.is_piped)?.bytes)
    }

    pub fn pop(&mut self) -> Option<Delivery> {
        let message = self.ready.pop_front()?;
        self.ready_bytes -= cost(&message);
        Some(message)
    }

    /// What cannot be delivered or forgotten until some other message arrives.
    pub fn held_bytes(&self) -> usize {
        self.waiting_bytes + self.delivered_above.len() * LEAST_COST_BYTES
    }

    /// More than an honest sender has under way: its two allowances, which hold five messages of any
    /// length, and QUIC's receive window.
    pub fn most_held_bytes(&self, traffic: Traffic) -> usize {
        3 * traffic.queue_bytes() + 5 * self.max_message_bytes
    }

    /// Whether to read on, with `partial_bytes` held of messages that are not whole yet.
    pub fn has_room(&self, traffic: Traffic, partial_bytes: usize) -> bool {
        self.ready_bytes < traffic.queue_bytes()
            && self.held_bytes() + partial_bytes < self.most_held_bytes(traffic)
    }

    pub fn handle_message(&mut self, header: Header, bytes: Bytes) -> Result<(), Fault> {
        if bytes.len() > self.max_message_bytes {
            return Err(Fault::TooLong);
        }
        self.stretch = header.stretch;
        let message = Delivery {
            is_piped: header.is_piped,
            bytes,
        };
        let after = match header.back {
            0 => 0,
            back => header.number.checked_sub(back).ok_or(Fault::Malformed)?,
        };
        if self.is_delivered(after) {
            self.deliver(header.number, message);
        } else if !self.waiting.contains_key(&(after, header.number)) {
            self.waiting_bytes += cost(&message);
            self.waiting.insert((after, header.number), message);
        }
        Ok(())
    }

    fn is_delivered(&self, number: u64) -> bool {
        number <= self.floor || self.delivered_above.contains(&number)
    }

    /// Then delivers those that waited for it.
    fn deliver(&mut self, number: u64, message: Delivery) {
        let (mut next, mut freed) = (Some((number, message)), Vec::new());
        while let Some((number, message)) = next.take().or_else(|| freed.pop()) {
            if self.is_delivered(number) {
                continue;
            }
            self.ready_bytes += cost(&message);
            self.ready.push_back(message);
            match number == self.floor + 1 {
                true => self.floor = number,
                false => drop(self.delivered_above.insert(number)),
            }
            while self.delivered_above.remove(&(self.floor + 1)) {
                self.floor += 1;
            }
            let followers = (number, 0)..=(number, u64::MAX);
            for ((_, follower), message) in self.waiting.extract_if(followers, |_, _| true) {
                self.waiting_bytes -= cost(&message);
                freed.push((follower, message));
            }
        }
    }
}

fn cost(message: &Delivery) -> usize {
    message.bytes.len().max(LEAST_COST_BYTES)
}
