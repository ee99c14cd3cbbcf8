//! Relays that can fill up. Each holds so many connections, and shakes hands with one after another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lantern_protocol::RelayId;

pub struct Doors {
    most_connections: usize,
    handshake_ms: u64,
    doors: BTreeMap<RelayId, Door>,
    pub handshakes: usize,
}

/// Connections go by the count of dials when each was opened.
#[derive(Default)]
struct Door {
    open: BTreeSet<usize>,
    queue: VecDeque<usize>,
    free_ms: u64,
}

pub enum Turn {
    Come,
    ToCome,
    Refused,
}

impl Doors {
    pub fn new(most_connections: usize, handshake_ms: u64) -> Self {
        Self {
            most_connections,
            handshake_ms,
            doors: BTreeMap::new(),
            handshakes: 0,
        }
    }

    pub fn knock(&mut self, relay: RelayId, dial: usize, now_ms: u64) -> Turn {
        let door = self.doors.entry(relay).or_default();
        if door.open.len() < self.most_connections && door.open.insert(dial) {
            door.queue.push_back(dial);
        }
        if !door.open.contains(&dial) {
            return Turn::Refused;
        } else if now_ms < door.free_ms || door.queue.pop_front_if(|it| *it == dial).is_none() {
            return Turn::ToCome;
        }
        door.free_ms = now_ms + self.handshake_ms;
        self.handshakes += 1;
        Turn::Come
    }

    /// One that leaves before its turn costs no handshake.
    pub fn hang_up(&mut self, relay: RelayId, dial: usize) {
        let door = self.doors.entry(relay).or_default();
        door.open.remove(&dial);
        door.queue.retain(|it| *it != dial);
    }
}
