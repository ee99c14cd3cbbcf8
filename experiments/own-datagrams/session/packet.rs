//! A datagram: the link's id and a packet number in clear, and then one frame under AES-128-GCM.
//!
//! The id and a key for each direction are exported from the link's TLS session (RFC 8446, section
//! 7.5). The packet number is the nonce, and is never used twice: a fragment that is sent again gets
//! a new one.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::{Buf, BufMut};

/// What every IPv6 path carries, so there is no path MTU to discover.
pub const MAX_DATAGRAM_BYTES: usize = 1232;
pub const MAX_FRAGMENT_BYTES: usize =
    MAX_DATAGRAM_BYTES - CLEAR_BYTES - TAG_BYTES - FRAGMENT_HEADER_BYTES;
/// The id, and then the dialler's key and the acceptor's.
pub const SECRET_BYTES: usize = 4 + 2 * KEY_BYTES;

const CLEAR_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 16;
const FRAGMENT_HEADER_BYTES: usize = 16;

const FRAGMENT: u8 = 0;
const FRAGMENT_ACK_NOW: u8 = 1;
const ACK: u8 = 2;
const PING: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct LinkId(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialler,
    Acceptor,
}

/// Messages are numbered from 1 in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub id: u32,
    /// The message that must be delivered first, or 0.
    pub after: u32,
    pub length: u32,
}

/// Which fragment of a message. A block's parity is numbered on from its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub block: u16,
    pub index: u8,
}

/// The packets that have arrived: `newest - i` for each bit `i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrivals {
    pub newest: u32,
    bits: u128,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Fragment {
        header: Header,
        place: Place,
        /// Set on the last of a burst. Receivers acknowledge at once, and keep no timer.
        ack_now: bool,
        bytes: &'a [u8],
    },
    Ack(Arrivals),
    /// Padded to the full size, so that an answer shows that the path carries any datagram.
    Ping,
}

pub struct Keys {
    pub id: LinkId,
    sealing: LessSafeKey,
    opening: LessSafeKey,
}

/// Datagrams for one peer, end to end.
#[derive(Default)]
pub struct Datagrams {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

impl LinkId {
    pub fn of(mut datagram: &[u8]) -> Option<Self> {
        datagram.try_get_u32().ok().map(Self)
    }
}

impl Arrivals {
    pub fn contains(&self, number: u32) -> bool {
        self.bit(number) == Some(true)
    }

    /// False for a repeat, and for a packet too old to tell.
    pub fn is_new(&self, number: u32) -> bool {
        number > self.newest || self.bit(number) == Some(false)
    }

    pub fn insert(&mut self, number: u32) {
        if number > self.newest {
            self.bits = self.bits.unbounded_shl(number - self.newest);
            self.newest = number;
        }
        self.bits |= 1u128.unbounded_shl(self.newest - number);
    }

    fn bit(&self, number: u32) -> Option<bool> {
        let bits = self.bits.checked_shr(self.newest.checked_sub(number)?)?;
        Some(bits & 1 == 1)
    }
}

impl<'a> Frame<'a> {
    pub fn parse(mut plain: &'a [u8]) -> Option<Self> {
        match plain.try_get_u8().ok()? {
            kind @ (FRAGMENT | FRAGMENT_ACK_NOW) => Some(Self::Fragment {
                header: Header {
                    id: plain.try_get_u32().ok()?,
                    after: plain.try_get_u32().ok()?,
                    length: plain.try_get_u32().ok()?,
                },
                place: Place {
                    block: plain.try_get_u16().ok()?,
                    index: plain.try_get_u8().ok()?,
                },
                ack_now: kind == FRAGMENT_ACK_NOW,
                bytes: plain,
            }),
            ACK => Some(Self::Ack(Arrivals {
                newest: plain.try_get_u32().ok()?,
                bits: plain.try_get_u128().ok()?,
            })),
            PING => Some(Self::Ping),
            _ => None,
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Fragment {
                header,
                place,
                ack_now,
                bytes,
            } => {
                out.put_u8(if *ack_now { FRAGMENT_ACK_NOW } else { FRAGMENT });
                out.put_u32(header.id);
                out.put_u32(header.after);
                out.put_u32(header.length);
                out.put_u16(place.block);
                out.put_u8(place.index);
                out.put_slice(bytes);
            }
            Self::Ack(arrivals) => {
                out.put_u8(ACK);
                out.put_u32(arrivals.newest);
                out.put_u128(arrivals.bits);
            }
            Self::Ping => {
                out.put_u8(PING);
                out.put_bytes(0, MAX_DATAGRAM_BYTES - CLEAR_BYTES - TAG_BYTES - 1);
            }
        }
    }
}

impl Keys {
    pub fn new(secret: &[u8; SECRET_BYTES], side: Side) -> Self {
        let key = |bytes| LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("16 bytes"));
        let (dialler, acceptor) = secret[4..].split_at(KEY_BYTES);
        let (sealing, opening) = match side {
            Side::Dialler => (key(dialler), key(acceptor)),
            Side::Acceptor => (key(acceptor), key(dialler)),
        };
        Self {
            id: LinkId::of(secret).expect("the secret begins with the id"),
            sealing,
            opening,
        }
    }

    /// Returns the datagram's length.
    pub fn seal(&self, number: u32, frame: &Frame<'_>, out: &mut Datagrams) -> usize {
        let start = out.bytes.len();
        out.bytes.put_u32(self.id.0);
        out.bytes.put_u32(number);
        frame.write(&mut out.bytes);
        let (clear, plain) = out.bytes[start..].split_at_mut(CLEAR_BYTES);
        let tag = (self.sealing).seal_in_place_separate_tag(nonce(number), Aad::from(clear), plain);
        out.bytes.put_slice(tag.expect("a short message").as_ref());
        out.lengths.push(out.bytes.len() - start);
        out.bytes.len() - start
    }

    /// The packet's number and its plain frame, if the peer sealed it.
    pub fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<(u32, &'a [u8])> {
        let (clear, sealed) = datagram.split_at_mut_checked(CLEAR_BYTES)?;
        let number = (&clear[4..]).get_u32();
        let plain = (self.opening).open_in_place(nonce(number), Aad::from(clear), sealed);
        Some((number, plain.ok()?))
    }
}

fn nonce(number: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Datagrams {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.lengths.clear();
    }

    /// Runs of up to `most` datagrams of one length, with that length: a system call each.
    pub fn runs(&self, most: usize) -> impl Iterator<Item = (&[u8], usize)> {
        let mut rest = self.bytes.as_slice();
        let runs = (self.lengths.chunk_by(usize::eq)).flat_map(move |run| run.chunks(most));
        runs.map(move |run| {
            let bytes = rest.split_off(..run.len() * run[0]);
            (bytes.expect("the lengths add up"), run[0])
        })
    }
}
