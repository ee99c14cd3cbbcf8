//! The order in which what waits for the uplink gets it.
//!
//! Classes share the link by weight, and within a class source networks share it equally. Both are
//! start-time fair queueing (Goyal, Vin and Cheng, SIGCOMM 1996): an item starts, in virtual time,
//! when its flow's last one finishes or else now, and the earliest start goes first.
//!
//! That alone puts a newcomer ahead of every network that has had anything, for as long as newcomers keep
//! coming. So the newest class's virtual time also moves with the clock, and networks that take no more
//! than their phones do are served in order of arrival.

use std::collections::{BTreeMap, HashMap, HashSet};

use lantern_protocol::feed::{MAX_NEWEST, RECENT_PAGES, SPAN_PAGES};

/// A source network, under a name that outlasts neither its connections nor the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Network(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What keeps a phone level: new pages and small answers.
    Newest,
    /// Phones whose pages are late dial other relays, so handshakes must not make pages late.
    Handshake,
    /// Backlog that every relay holds, which is all that a dozing phone reads.
    Recent,
    /// Backlog from the disk.
    Old,
    /// What a phone that has just come back asks for before it can show a new alert. It waits among the newest.
    LeadIn,
}

/// About what a stream gets in a round.
pub(crate) const SMALL_BYTES: usize = 4 << 10;

/// The virtual time that a byte of each class takes. When all are waiting, handshakes get a fifth of the
/// link. Backlog keeps a little, so that no number of streams can stop it.
const BYTE_COSTS: [u64; 6] = [3, 12, 124, 372, 248, 3720];
/// Where the newest pages of [`Queue::greedy`] networks wait, with half the weight of others' backlog,
/// and where their own backlog does.
const GREEDY_NEWEST: usize = 4;
const GREEDY_BACKLOG: usize = 5;

/// A handshake takes about 32 times a page's processor time for each byte. At this cost, they get a
/// sixteenth of a processor that is short.
const HANDSHAKE_WORK: u64 = 128;
/// A processor does fewer handshakes than a link carries. The rest must wait here, where they keep no
/// request waiting, or else each would be done only after its phone had given up.
pub const MAX_HANDSHAKES_OUT: usize = 32;

/// An item's place in its class.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// How many its network counts as. `None` neither waits for the network's other items nor delays them.
    pub phones: Option<u32>,
    /// It goes where it would if each of those had had this much less.
    pub ahead_bytes: i64,
}

pub(crate) struct Queue<T> {
    classes: [Flows<T>; BYTE_COSTS.len()],
    /// The start of the item that left last, among the classes.
    now: u64,
    arrivals: u64,
    /// Handshakes that have left, and that the relay has not begun to compute.
    pub handshakes_out: usize,
    /// Whether the processor, and not the link, keeps pages waiting.
    pub is_processor_short: bool,
    /// Handshakes then weigh as much as new pages, since their phones have waited longer.
    pub is_starting: bool,
    /// Networks that would take all the room that the newest class leaves.
    pub greedy: HashSet<Network>,
    /// The part of the link that recent backlog gets beside the newest class, if its weight gives it less.
    pub recent_part: f64,
}

struct Flows<T> {
    /// By start, and then by order of arrival.
    waiting: BTreeMap<(i64, u64), (T, usize)>,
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
            ..=1 => Self::Newest,
            _ if pages <= MAX_NEWEST + SPAN_PAGES => Self::LeadIn,
            _ if pages <= RECENT_PAGES => Self::Recent,
            _ => Self::Old,
        }
    }

    fn index(self) -> usize {
        match self {
            Self::LeadIn => Self::Newest as usize,
            _ => self as usize,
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
            handshakes_out: 0,
            is_processor_short: false,
            is_starting: false,
            greedy: HashSet::new(),
            recent_part: 0.0,
        }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, (class, network): (Class, Network), turn: Turn, bytes: usize, item: T) {
        let flows = &mut self.classes[match (class, self.greedy.contains(&network)) {
            (Class::Newest, true) => GREEDY_NEWEST,
            (Class::Recent | Class::Old, true) => GREEDY_BACKLOG,
            _ => class.index(),
        }];
        if flows.waiting.is_empty() {
            flows.class_start = flows.class_start.max(self.now);
        }
        let start = match turn.phones {
            Some(phones) => {
                let finish = flows.finishes.entry(network).or_default();
                let start = flows.now.max(*finish);
                *finish = start + (bytes as u64).div_ceil(phones.into());
                start
            }
            None => flows.now,
        };
        self.arrivals += 1;
        flows.waiting.insert(
            (start as i64 - turn.ahead_bytes, self.arrivals),
            (item, bytes),
        );
        flows.bytes += bytes;
    }

    /// Each network is forgiven this many of its bytes in the newest class.
    pub fn forgive(&mut self, bytes: u64) {
        self.classes[Class::Newest as usize].now += bytes;
    }

    /// Nothing that a network has had in the newest class counts against it, nor against these of its items.
    pub fn forgive_all(&mut self, is_forgiven: impl Fn(&T) -> bool) {
        let flows = &mut self.classes[Class::Newest as usize];
        flows.finishes.clear();
        let now = flows.now as i64;
        let later = Vec::from_iter(
            flows
                .waiting
                .extract_if((now, 0).., |_, (item, _)| is_forgiven(item)),
        );
        (flows.waiting).extend(later.into_iter().map(|((_, order), it)| ((now, order), it)));
    }

    pub fn pop(&mut self) -> Option<T> {
        let class = self
            .ready()
            .min_by_key(|it| self.classes[*it].class_start)?;
        let byte_cost = self.byte_cost(class);
        let flows = &mut self.classes[class];
        flows.class_start = flows.class_start.max(self.now);
        let ((start, _), (item, bytes)) = flows.waiting.pop_first()?;
        (self.now, flows.now) = (flows.class_start, (start.max(0) as u64).max(flows.now));
        flows.class_start += (bytes as f64 * byte_cost) as u64;
        flows.bytes -= bytes;
        // What a network had of an idle link is not held against it.
        if flows.waiting.is_empty() {
            flows.finishes.clear();
        }
        Some(item)
    }

    fn byte_cost(&self, class: usize) -> f64 {
        let [usual, newest] = [class, Class::Newest as usize].map(|it| BYTE_COSTS[it] as f64);
        if class == Class::Handshake as usize && self.is_starting {
            newest
        } else if class == Class::Handshake as usize && self.is_processor_short {
            usual * HANDSHAKE_WORK as f64
        } else if class == Class::Recent as usize && self.recent_part > 0.0 {
            usual.min(newest * (1.0 / self.recent_part - 1.0))
        } else {
            usual
        }
    }

    /// Whether [`Self::pop`] has anything.
    pub fn is_ready(&self) -> bool {
        self.ready().next().is_some()
    }

    pub fn takes_handshake(&self) -> bool {
        self.handshakes_out < MAX_HANDSHAKES_OUT
    }

    fn ready(&self) -> impl Iterator<Item = usize> {
        let may_go = |class: &usize| *class != Class::Handshake as usize || self.takes_handshake();
        let waiting =
            (0..BYTE_COSTS.len()).filter(|class| !self.classes[*class].waiting.is_empty());
        waiting.filter(may_go)
    }

    pub fn bytes(&self, class: Class) -> usize {
        self.classes[class.index()].bytes
    }

    /// Puts these handshakes behind all others.
    pub fn put_off_handshakes(&mut self, is_old: impl Fn(&T) -> bool) {
        let waiting = &mut self.classes[Class::Handshake as usize].waiting;
        let last = waiting.last_key_value().map_or(0, |((start, _), _)| *start);
        for (_, old) in Vec::from_iter(waiting.extract_if(.., |_, (item, _)| is_old(item))) {
            self.arrivals += 1;
            waiting.insert((last, self.arrivals), old);
        }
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

    impl<T> Queue<T> {
        fn add(&mut self, class: Class, network: Network, bytes: usize, item: T) {
            let (phones, ahead_bytes) = (Some(1), 0);
            self.push(
                (class, network),
                Turn {
                    phones,
                    ahead_bytes,
                },
                bytes,
                item,
            );
        }
    }

    #[test]
    fn a_network_with_many_items_holds_up_no_other() {
        let mut queue = Queue::default();
        (0..500).for_each(|_| queue.add(Class::Newest, Network(0), 100, 0));
        queue.pop();
        (1..=3).for_each(|phone| queue.add(Class::Newest, Network(phone), 100, phone));
        assert_eq!([(); 4].map(|()| queue.pop().unwrap()), [1, 2, 3, 0]);
    }

    #[test]
    fn backlog_keeps_a_thirty_second_of_a_full_link() {
        let mut queue = Queue::default();
        for class in [Class::Old, Class::Recent, Class::Newest] {
            (0..2000).for_each(|phone| queue.add(class, Network(phone), 100, class));
        }
        let mut served = [0; 4];
        (0..1280).for_each(|_| served[queue.pop().unwrap() as usize] += 1);
        assert_eq!(served, [1240, 0, 30, 10]);
    }

    #[test]
    fn newcomers_do_not_pass_a_network_that_has_had_only_its_due() {
        let mut queue = Queue::default();
        (0..2).for_each(|phone| queue.add(Class::Newest, Network(phone), 100, phone));
        queue.pop();
        queue.forgive(100);
        for phone in [0, 2] {
            queue.add(Class::Newest, Network(phone), 100, phone);
        }
        assert_eq!([(); 3].map(|()| queue.pop().unwrap()), [1, 0, 2]);
    }

    #[test]
    fn handshakes_get_a_fifth_in_order_but_for_the_stale_and_wait_while_the_processor_has_enough() {
        let mut queue = Queue::default();
        for phone in 0..100 {
            queue.add(Class::Newest, Network(phone), 100, None);
            queue.add(Class::Handshake, Network(phone), 100, Some(phone));
        }
        queue.put_off_handshakes(|phone| *phone < Some(2));
        let handshakes = Vec::from_iter((0..20).filter_map(|_| queue.pop().unwrap()));
        assert_eq!(handshakes, [2, 3, 4, 5]);
        queue.handshakes_out = MAX_HANDSHAKES_OUT;
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop())),
            [None; 84]
        );
    }
}
