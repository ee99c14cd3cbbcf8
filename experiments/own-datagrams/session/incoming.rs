//! Putting fragments together, and delivering each message once, after the one that it names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::layout::Layout;
use super::packet::{Header, Place};
use super::{Fault, MAX_FRAME_BYTES, Traffic};

pub struct Incoming {
    /// Every message up to this one has been delivered.
    floor: u32,
    delivered_above: BTreeSet<u32>,
    undelivered: BTreeMap<u32, Assembly>,
    /// Each whole message that waits, after the one that it waits for.
    waiting: BTreeSet<(u32, u32)>,
    undelivered_cost: usize,
    ready: VecDeque<(Vec<u8>, usize)>,
    ready_cost: usize,
    pub max_message_bytes: usize,
}

struct Assembly {
    header: Header,
    cost_bytes: usize,
    bytes: Vec<u8>,
    blocks: Vec<Block>,
    unfinished_blocks: usize,
}

#[derive(Clone, Default)]
struct Block {
    held: u64,
    parity: Vec<(usize, Vec<u8>)>,
}

impl Default for Incoming {
    fn default() -> Self {
        Self {
            floor: 0,
            delivered_above: BTreeSet::new(),
            undelivered: BTreeMap::new(),
            waiting: BTreeSet::new(),
            undelivered_cost: 0,
            ready: VecDeque::new(),
            ready_cost: 0,
            max_message_bytes: MAX_FRAME_BYTES,
        }
    }
}

impl Incoming {
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (message, cost_bytes) = self.ready.pop_front()?;
        self.ready_cost -= cost_bytes;
        Some(message)
    }

    /// False if there is no room for a new message. Unacknowledged, it will come again.
    pub fn handle_fragment(
        &mut self,
        traffic: Traffic,
        header: Header,
        place: Place,
        bytes: &[u8],
    ) -> Result<bool, Fault> {
        self.check(header)?;
        if self.is_delivered(header.id) {
            return Ok(true);
        }
        if !self.undelivered.contains_key(&header.id) {
            if !self.has_room(traffic, header.id) {
                return Ok(false);
            }
            let assembly = Assembly::new(header, traffic.cost(header.length as usize));
            self.undelivered_cost += assembly.cost_bytes;
            self.undelivered.insert(header.id, assembly);
        }
        let assembly = self.undelivered.get_mut(&header.id).expect("it was added");
        assembly.add(traffic, header, place, bytes)?;
        if assembly.unfinished_blocks == 0 {
            self.waiting.insert((header.after, header.id));
            if self.is_delivered(header.after) {
                self.deliver_those_after(header.after);
            }
        }
        Ok(true)
    }

    /// The sender gives a message whole only when it is the oldest that may be missing.
    pub fn handle_whole(&mut self, header: Header, bytes: Vec<u8>) -> Result<(), Fault> {
        self.check(header)?;
        if self.is_delivered(header.id) {
            return Ok(());
        }
        if header.id != self.floor + 1 {
            return Err(Fault::Malformed);
        }
        if let Some(begun) = self.undelivered.remove(&header.id) {
            self.undelivered_cost -= begun.cost_bytes;
        }
        self.deliver(header.id, bytes, 0);
        self.deliver_those_after(header.id);
        Ok(())
    }

    fn check(&self, header: Header) -> Result<(), Fault> {
        if header.length as usize > self.max_message_bytes {
            return Err(Fault::TooLong);
        }
        (header.after < header.id && header.id < u32::MAX)
            .then_some(())
            .ok_or(Fault::Malformed)
    }

    /// An honest sender's queue holds less than twice `queue_bytes`.
    fn has_room(&self, traffic: Traffic, id: u32) -> bool {
        let most_bytes = 2 * traffic.queue_bytes();
        let ahead = (id - self.floor - 1) as usize;
        let within_queue =
            self.undelivered_cost < most_bytes && ahead < most_bytes / traffic.cost(0);
        self.ready_cost < traffic.queue_bytes() && (ahead == 0 || within_queue)
    }

    fn is_delivered(&self, id: u32) -> bool {
        id <= self.floor || self.delivered_above.contains(&id)
    }

    fn deliver_those_after(&mut self, first: u32) {
        let mut delivered = vec![first];
        while let Some(after) = delivered.pop() {
            while let Some(&(_, id)) = self.waiting.range((after, 0)..(after + 1, 0)).next() {
                self.waiting.remove(&(after, id));
                let mut whole = self.undelivered.remove(&id).expect("it waits");
                self.undelivered_cost -= whole.cost_bytes;
                whole.bytes.truncate(whole.header.length as usize);
                self.deliver(id, whole.bytes, whole.cost_bytes);
                delivered.push(id);
            }
        }
    }

    fn deliver(&mut self, id: u32, message: Vec<u8>, cost_bytes: usize) {
        self.ready_cost += cost_bytes;
        self.ready.push_back((message, cost_bytes));
        self.delivered_above.insert(id);
        while self.delivered_above.remove(&(self.floor + 1)) {
            self.floor += 1;
        }
    }
}

impl Assembly {
    fn new(header: Header, cost_bytes: usize) -> Self {
        let layout = Layout::of(header.length as usize);
        Self {
            header,
            cost_bytes,
            bytes: vec![0; layout.padded_bytes()],
            blocks: vec![Block::default(); layout.blocks()],
            unfinished_blocks: layout.blocks(),
        }
    }

    fn add(
        &mut self,
        traffic: Traffic,
        header: Header,
        place: Place,
        bytes: &[u8],
    ) -> Result<(), Fault> {
        let (layout, index) = (Layout::of(header.length as usize), usize::from(place.index));
        let block = self.blocks.get_mut(usize::from(place.block));
        let Some(block) = block.filter(|_| header == self.header) else {
            return Err(Fault::Malformed);
        };
        let data = layout.data(place.block);
        // Decoding is costly, and an agent has no call to ask it of a relay.
        let parity = match traffic {
            Traffic::Agent => 0,
            Traffic::Relay => layout.parity(place.block),
        };
        if bytes.len() != layout.fragment_bytes || index >= data + parity {
            return Err(Fault::Malformed);
        }
        if block.held.count_ones() as usize == data || block.held >> index & 1 == 1 {
            return Ok(());
        }
        block.held |= 1 << index;
        match index.checked_sub(data) {
            Some(parity) => block.parity.push((parity, bytes.to_vec())),
            None => self.bytes[layout.range(place.block, index)].copy_from_slice(bytes),
        }
        if block.held.count_ones() as usize == data {
            self.unfinished_blocks -= 1;
            let parity = std::mem::take(&mut block.parity);
            if !parity.is_empty() {
                layout.restore(place.block, &mut self.bytes, block.held, &parity);
            }
        }
        Ok(())
    }
}
