//! The order in which what waits for the uplink gets it.
//!
//! Classes share the link by weight, and within a class source networks share it equally. Both are
//! start-time fair queueing (Goyal, Vin and Cheng, SIGCOMM 1996): an item starts, in virtual time,
//! when its flow's last one finishes or else now, and the earliest start goes first.

use std::collections::{BTreeMap, HashMap};

use lantern_protocol::feed::{MAX_NEWEST, RECENT_PAGES};

/// A source network, under a name that outlasts neither its connections nor the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Network(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What keeps a phone level: new pages, handshakes and small answers.
    Newest,
    /// Backlog that every relay holds, which is all that a dozing phone reads.
    Recent,
    /// Backlog from the disk.
    Old,
}

/// The virtual time that a byte of each class takes. When all are waiting, backlog keeps a
/// thirty-second of the link, so that no number of streams can stop it.
const BYTE_COSTS: [u64; 3] = [3, 124, 372];

pub(crate) struct Queue<T> {
    classes: [Flows<T>; 3],
    /// The start of the item that left last, among the classes.
    now: u64,
    arrivals: u64,
}

struct Flows<T> {
    /// By start, and then by arrival.
    waiting: BTreeMap<(u64, u64), (T, usize)>,
    bytes: usize,
    finishes: HashMap<Network, u64>,
    now: u64,
    /// When this class's next item starts, among the classes.
    class_start: u64,
}

impl Class {
    /// The class of a page that is this far from the end: 1 for the newest.
    pub fn of_age(pages: u64) -> Self {
        match pages {
            _ if pages <= MAX_NEWEST => Self::Newest,
            _ if pages <= RECENT_PAGES => Self::Recent,
            _ => Self::Old,
        }
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let flows = |_| Flows {
            waiting: BTreeMap::new(),
            bytes: 0,
            finishes: HashMap::new(),
            now: 0,
            class_start: 0,
        };
        Self {
            classes: std::array::from_fn(flows),
            now: 0,
            arrivals: 0,
        }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, class: Class, network: Network, bytes: usize, item: T) {
        let flows = &mut self.classes[class as usize];
        if flows.waiting.is_empty() {
            flows.class_start = flows.class_start.max(self.now);
        }
        let finish = flows.finishes.entry(network).or_default();
        let start = flows.now.max(*finish);
        *finish = start + bytes as u64;
        self.arrivals += 1;
        flows.waiting.insert((start, self.arrivals), (item, bytes));
        flows.bytes += bytes;
    }

    pub fn pop(&mut self) -> Option<T> {
        let classes = self.classes.iter_mut().zip(BYTE_COSTS);
        let busy = classes.filter(|(flows, _)| !flows.waiting.is_empty());
        let (flows, byte_cost) = busy.min_by_key(|(flows, _)| flows.class_start)?;
        let ((start, _), (item, bytes)) = flows.waiting.pop_first()?;
        (self.now, flows.now) = (flows.class_start, start);
        flows.class_start += bytes as u64 * byte_cost;
        flows.bytes -= bytes;
        // What a network had of an idle link is not held against it.
        if flows.waiting.is_empty() {
            flows.finishes.clear();
        }
        Some(item)
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|flows| flows.waiting.is_empty())
    }

    pub fn bytes(&self, class: Class) -> usize {
        self.classes[class as usize].bytes
    }

    /// Drops the items that nobody waits for any more, and forgets networks that have none.
    pub fn sweep(&mut self, is_wanted: impl Fn(&T) -> bool) {
        for flows in &mut self.classes {
            flows.waiting.retain(|_, (item, _)| is_wanted(item));
            flows.bytes = flows.waiting.values().map(|(_, bytes)| bytes).sum();
            flows.finishes.retain(|_, finish| *finish > flows.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_with_many_items_holds_up_no_other() {
        let mut queue = Queue::default();
        (0..500).for_each(|_| queue.push(Class::Newest, Network(0), 100, 0));
        queue.pop();
        (1..=3).for_each(|phone| queue.push(Class::Newest, Network(phone), 100, phone));
        assert_eq!([(); 4].map(|()| queue.pop().unwrap()), [1, 2, 3, 0]);
    }

    #[test]
    fn backlog_keeps_a_thirty_second_of_a_full_link() {
        let mut queue = Queue::default();
        for class in [Class::Old, Class::Recent, Class::Newest] {
            (0..2000).for_each(|phone| queue.push(class, Network(phone), 100, class));
        }
        let mut served = [0; 3];
        (0..1280).for_each(|_| served[queue.pop().unwrap() as usize] += 1);
        assert_eq!(served, [1240, 30, 10]);
    }
}
