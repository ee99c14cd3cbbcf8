//! The messages that the peer does not have yet, and which fragment should go next.
//!
//! A message keeps its room until all before it have arrived too. That bounds what an honest sender
//! can make the receiver hold.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap, VecDeque};

use bytes::Bytes;

use super::layout::Layout;
use super::packet::{Header, Place};
use super::{Order, Traffic};

/// Shorter messages overtake longer ones at these lengths: a round's trips pass its forwards, and
/// those pass a replica's catching up.
const CLASS_BYTES: [usize; 2] = [32 << 10, 256 << 10];

/// Which of the two allowances a message counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Live,
    /// An eighth of the other, so that a backlog adds little to the wait of a live message.
    Backlog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentId {
    message: u32,
    pub place: Place,
}

#[derive(Default)]
pub struct Outgoing {
    /// The first is never finished.
    queue: VecDeque<Message>,
    /// How many messages have left the queue.
    retired: u32,
    last_within: HashMap<u32, u32>,
    /// Class, message and block, for each block with fragments to send.
    sendable: BTreeSet<(u8, u32, u16)>,
    used_bytes: [usize; 2],
}

struct Message {
    header: Header,
    bytes: Bytes,
    layout: Layout,
    class: u8,
    room: Room,
    cost_bytes: usize,
    blocks: Vec<Block>,
    unfinished_blocks: usize,
}

/// Sets of fragments, a bit for each.
#[derive(Clone, Default)]
struct Block {
    pending: u64,
    flying: u64,
    acked: u64,
    parity: Vec<Vec<u8>>,
}

impl Outgoing {
    pub fn queued_bytes(&self) -> usize {
        self.queue.iter().map(|message| message.bytes.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_sendable(&self) -> bool {
        !self.sendable.is_empty()
    }

    pub fn has_backlog_room(&self, traffic: Traffic) -> bool {
        self.used_bytes[Room::Backlog as usize] < traffic.queue_bytes() / 8
    }

    pub fn newest_id(&self) -> u32 {
        self.retired + self.queue.len() as u32
    }

    /// False if there is no room.
    pub fn push(&mut self, traffic: Traffic, room: Room, order: Order, bytes: Bytes) -> bool {
        let (used, cost_bytes) = (self.used_bytes[room as usize], traffic.cost(bytes.len()));
        let fits = match room {
            Room::Live => used + cost_bytes <= traffic.queue_bytes(),
            Room::Backlog => self.has_backlog_room(traffic),
        };
        if !fits {
            return false;
        }
        self.used_bytes[room as usize] += cost_bytes;
        let id = self.newest_id() + 1;
        let after = match order {
            Order::Any => 0,
            Order::Within(sequence) => self.last_within.insert(sequence, id).unwrap_or(0),
        };
        let own_class = CLASS_BYTES.partition_point(|limit| *limit < bytes.len()) as u8;
        let class = own_class.max(self.message(after).map_or(0, |earlier| earlier.class));
        let (layout, length) = (Layout::of(bytes.len()), bytes.len() as u32);
        let numbers = 0..layout.blocks() as u16;
        (self.sendable).extend(numbers.clone().map(|block| (class, id, block)));
        let unsent = |block| Block {
            pending: first_bits(layout.data(block)),
            ..Block::default()
        };
        self.queue.push_back(Message {
            header: Header { id, after, length },
            bytes,
            layout,
            class,
            room,
            cost_bytes,
            blocks: numbers.map(unsent).collect(),
            unfinished_blocks: layout.blocks(),
        });
        true
    }

    /// The oldest message, for a path that loses nothing.
    pub fn take_whole(&mut self) -> Option<(Header, Bytes)> {
        let message = self.queue.front_mut()?;
        message.unfinished_blocks = 0;
        for block in 0..message.blocks.len() as u16 {
            (self.sendable).remove(&(message.class, message.header.id, block));
        }
        let whole = (message.header, message.bytes.clone());
        self.retire();
        Some(whole)
    }

    /// Marks the most urgent fragment as flying. A block gets its parity, or none, when it begins.
    pub fn take_fragment(&mut self, with_parity: bool) -> Option<FragmentId> {
        let &(_, id, number) = self.sendable.first()?;
        let message = &mut self.queue[(id - self.retired - 1) as usize];
        let (layout, block) = (message.layout, &mut message.blocks[usize::from(number)]);
        let data = layout.data(number);
        if with_parity && block.pending == first_bits(data) && block.parity.is_empty() {
            let fragments = (0..data).map(|index| padded(&message.bytes, layout, number, index));
            block.parity = layout.encode(number, fragments);
            block.pending = first_bits(data + block.parity.len());
        }
        let index = block.pending.trailing_zeros() as u8;
        block.pending ^= 1 << index;
        block.flying |= 1 << index;
        if block.pending == 0 {
            self.sendable.pop_first();
        }
        let block = number;
        Some(FragmentId {
            message: id,
            place: Place { block, index },
        })
    }

    /// `None` once the peer has no more need of it.
    pub fn fragment(&self, id: FragmentId) -> Option<(Header, Cow<'_, [u8]>)> {
        let (message, Place { block, index }) = (self.message(id.message)?, id.place);
        let (state, data) = (
            &message.blocks[usize::from(block)],
            message.layout.data(block),
        );
        if state.acked.count_ones() as usize >= data {
            return None;
        }
        let bytes = match usize::from(index).checked_sub(data) {
            Some(parity) => state.parity[parity].as_slice().into(),
            None => padded(&message.bytes, message.layout, block, index.into()),
        };
        Some((message.header, bytes))
    }

    pub fn handle_acked(&mut self, id: FragmentId) {
        self.settle(id, |block, bit| block.acked |= bit);
        self.retire();
    }

    pub fn handle_lost(&mut self, id: FragmentId) {
        self.settle(id, |_, _| {});
    }

    /// Queues as many fragments as the block still lacks, counting those in flight as arriving.
    fn settle(&mut self, id: FragmentId, note: impl FnOnce(&mut Block, u64)) {
        let position = id.message.checked_sub(self.retired + 1);
        let Some(message) = position.and_then(|at| self.queue.get_mut(at as usize)) else {
            return;
        };
        let data = message.layout.data(id.place.block) as u32;
        let block = &mut message.blocks[usize::from(id.place.block)];
        if block.acked.count_ones() >= data {
            return;
        }
        let was_sendable = block.pending != 0;
        block.flying &= !(1 << id.place.index);
        note(block, 1 << id.place.index);
        block.pending &= !block.acked;
        if block.acked.count_ones() >= data {
            *block = Block {
                acked: block.acked,
                ..Block::default()
            };
            message.unfinished_blocks -= 1;
        }
        let expected = |block: &Block| block.acked | block.flying | block.pending;
        while expected(block).count_ones() < data {
            block.pending |= 1 << expected(block).trailing_ones();
        }
        let key = (message.class, id.message, id.place.block);
        match (was_sendable, block.pending != 0) {
            (false, true) => drop(self.sendable.insert(key)),
            (true, false) => drop(self.sendable.remove(&key)),
            _ => {}
        }
    }

    fn retire(&mut self) {
        while let Some(message) = self.queue.pop_front_if(|it| it.unfinished_blocks == 0) {
            self.used_bytes[message.room as usize] -= message.cost_bytes;
            self.retired += 1;
        }
    }

    fn message(&self, id: u32) -> Option<&Message> {
        self.queue.get(id.checked_sub(self.retired + 1)? as usize)
    }
}

fn padded(message: &[u8], layout: Layout, block: u16, index: usize) -> Cow<'_, [u8]> {
    let range = layout.range(block, index);
    message
        .get(range.clone())
        .map(Cow::from)
        .unwrap_or_else(|| {
            let mut last = message[range.start..].to_vec();
            last.resize(layout.fragment_bytes, 0);
            last.into()
        })
}

fn first_bits(count: usize) -> u64 {
    (1 << count) - 1
}
