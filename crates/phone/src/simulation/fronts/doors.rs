//! Relays that can fill up. Each holds so many connections, and shakes hands with one after another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lantern_protocol::RelayId;

pub struct Doors {
    most_connections: usize,
    handshake_ms: u64,
    doors: BTreeMap<RelayId, Door>,
    pub handshakes: usize,
    /// All that they took or turned away.
    pub dials: BTreeSet<usize>,
}

/// Connections go by the count of dials when each was opened.
#[derive(Default)]
struct Door {
    open: BTreeSet<usize>,
    queue: VecDeque<usize>,
    free_ms: u64,
}

impl Doors {
    pub fn new(most_connections: usize, handshake_ms: u64) -> Self {
        Self {
            most_connections,
            handshake_ms,
            doors: BTreeMap::new(),
            handshakes: 0,
            dials: BTreeSet::new(),
        }
    }

    /// Whether it has a connection for this dial.
    pub fn admit(&mut self, relay: RelayId, dial: usize) -> bool {
        self.dials.insert(dial);
        let open = &mut self.doors.entry(relay).or_default().open;
        open.extend((open.len() < self.most_connections).then_some(dial));
        open.contains(&dial)
    }

    /// Whether its turn has come.
    pub fn shake_hands(&mut self, relay: RelayId, dial: usize, now_ms: u64) -> bool {
        let door = self.doors.entry(relay).or_default();
        if !door.queue.contains(&dial) {
            door.queue.push_back(dial);
        }
        if now_ms < door.free_ms || door.queue.pop_front_if(|it| *it == dial).is_none() {
            return false;
        }
        door.free_ms = now_ms + self.handshake_ms;
        self.handshakes += 1;
        true
    }

    /// One that leaves before its turn costs no handshake.
    pub fn hang_up(&mut self, relay: RelayId, dial: usize) {
        let door = self.doors.entry(relay).or_default();
        door.open.remove(&dial);
        door.queue.retain(|it| *it != dial);
    }
}
