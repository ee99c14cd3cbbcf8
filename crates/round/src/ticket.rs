//! The layout of a ticket, and how an opener ranks tickets without learning their values.
//!
//! A ticket is a small-domain order-revealing ciphertext (Lewi and Wu, 2016, section 3): its own
//! position (2 bytes, big-endian), that position's key (16), a nonce (16), and one bit for each
//! position that it judges, lowest bit of each byte first. The bit says whether the value at that
//! position is greater than the ticket's own, XOR [`masks`].
//!
//! In format 1 a ticket judges every position. But a pair needs only one judge, so in format 2 the
//! positions form a ring and a ticket judges the half that follows its own. Twice as many classes
//! then fit in the same bits.

use aes::Aes128;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use lantern_protocol::{Directory, TicketFormat};

/// The position, its key and the nonce.
pub const HEAD_BYTES: usize = 2 + 16 + 16;

pub type PositionKey = [u8; 16];
pub type Nonce = [u8; 16];

/// What all tickets under one directory have in common.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub format: TicketFormat,
    pub slots: usize,
}

/// One bit for each key: the lowest bit of `AES(nonce, key) XOR key`. The nonce is the cipher's key,
/// so that a whole ticket takes one key schedule and one pipelined pass.
pub fn masks<'a>(nonce: &Nonce, keys: &'a [PositionKey]) -> impl Iterator<Item = bool> + use<'a> {
    let mut blocks = keys.to_vec();
    Aes128::new(nonce.into()).encrypt_blocks(Array::cast_slice_from_core_mut(&mut blocks));
    let pairs = blocks.into_iter().zip(keys);
    pairs.map(|(block, key)| (block[0] ^ key[0]) & 1 == 1)
}

impl Shape {
    pub fn of(directory: &Directory) -> Self {
        Self {
            format: directory.settings.ticket_format,
            slots: directory.slots(),
        }
    }

    /// A ring's length is odd, so that of any two positions exactly one judges the other.
    pub fn positions(self) -> usize {
        self.format.classes() * self.slots + usize::from(self.is_ring())
    }

    /// The positions that a ticket's bits are for, in order.
    pub fn judged(self, own: usize) -> impl Iterator<Item = usize> {
        let ring = (0..self.positions()).cycle();
        ring.skip(self.first_judged(own)).take(self.bits())
    }

    /// Ends each ticket and its batch's context. The length makes a peer that knows only format 1
    /// refuse the round, where it would otherwise publish nothing but filler.
    pub fn marker(self) -> &'static [u8] {
        match self.format {
            TicketFormat::Whole => &[],
            TicketFormat::Ring => &[2],
        }
    }

    pub fn bytes(self) -> usize {
        HEAD_BYTES + self.bits().div_ceil(8) + self.marker().len()
    }

    /// For each ticket, how many of the tickets have a smaller value. A garbage ticket moves any
    /// other's rank by at most one.
    ///
    /// # Panics
    /// If a ticket is shorter than [`Self::bytes`]. Opening a parcel checks its size.
    pub fn ranks(self, tickets: &[&[u8]]) -> Vec<u32> {
        let (positions, bits) = (self.positions(), self.bits());
        let parts = |ticket| Parts::of(ticket, positions);
        let tickets: Vec<Parts> = tickets.iter().copied().map(parts).collect();
        let keys: Vec<PositionKey> = tickets.iter().map(|ticket| *ticket.key).collect();
        let mut ranks = vec![0; tickets.len()];
        for (index, judge) in tickets.iter().enumerate() {
            let (first, mut smaller) = (self.first_judged(judge.position), 0);
            let others = ranks.iter_mut().zip(&tickets);
            for ((rank, ticket), mask) in others.zip(masks(judge.nonce, &keys)) {
                let bit =
                    ticket.position + usize::from(ticket.position < first) * positions - first;
                let byte = judge.bits.get(bit / 8).copied().unwrap_or(0);
                let (judged, greater) = (bit < bits, (byte >> (bit % 8) & 1 == 1) ^ mask);
                *rank += u32::from(judged & greater);
                smaller += u32::from(judged & !greater);
            }
            if self.is_ring() {
                ranks[index] += smaller;
            }
        }
        ranks
    }

    fn is_ring(self) -> bool {
        self.format == TicketFormat::Ring
    }

    fn bits(self) -> usize {
        self.positions() >> u32::from(self.is_ring())
    }

    fn first_judged(self, own: usize) -> usize {
        if self.is_ring() { own + 1 } else { 0 }
    }
}

struct Parts<'a> {
    /// In range, even in a garbage ticket.
    position: usize,
    key: &'a PositionKey,
    nonce: &'a Nonce,
    bits: &'a [u8],
}

impl<'a> Parts<'a> {
    fn of(ticket: &'a [u8], positions: usize) -> Self {
        let (position, rest) = ticket.split_first_chunk().expect("a whole ticket");
        let (key, rest) = rest.split_first_chunk().expect("a whole ticket");
        let (nonce, bits) = rest.split_first_chunk().expect("a whole ticket");
        Self {
            position: usize::from(u16::from_be_bytes(*position)) % positions,
            key,
            nonce,
            bits,
        }
    }
}
