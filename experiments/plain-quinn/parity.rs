//! Parity that mends a stream's lost packets without a trip, wherever quinn cut the packets.
//!
//! A stream is cut into cells of half a packet, and those into blocks. Each block has two parts of
//! parity: the XOR of its even cells, and of its odd ones. Any run of bytes that one packet could hold
//! meets each byte of a part at most once, so it can be worked out from the rest. Mending takes one
//! pass over the block, however the peer chose its datagrams.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use super::kinds::MAX_DATAGRAM_BYTES;

/// Less the shortest header of a packet and a stream frame, and the tag.
const CELL_BYTES: usize = (MAX_DATAGRAM_BYTES - 24) / 2;
/// Eight packets: an eighth more bytes, and at 1% loss one block in 250 needs another trip.
const BLOCK_CELLS: usize = 16;
/// With more gaps than this, a stream waits for QUIC to fill some.
pub const MOST_GAPS: usize = 16;

/// A QUIC datagram.
#[derive(Serialize, Deserialize)]
pub struct Part<'a> {
    /// The stream's index, and its length.
    pub stream: u64,
    pub length: u32,
    pub number: u32,
    #[serde(serialize_with = "in_one_piece")]
    pub bytes: &'a [u8],
}

/// serde would take a slice byte by byte.
fn in_one_piece<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub type Parts = BTreeMap<u32, Vec<u8>>;

/// The parts of the blocks that hold a stream's bytes from `from` on.
pub fn parts(stream: &[u8], from: usize) -> impl Iterator<Item = (u32, Vec<u8>)> {
    let first = part_of(from) & !1;
    let sum = |number| {
        let mut cells = cells(number, stream.len());
        let mut sum = stream[cells.next()?].to_vec();
        cells.for_each(|cell| xor(&mut sum, &stream[cell]));
        Some((number, sum))
    };
    (first..).map_while(sum)
}

/// Fills `gaps`, if the parts at hand can fill them all.
pub fn mend(stream: &mut Vec<u8>, length: usize, gaps: &[Range<usize>], parts: &Parts) -> bool {
    if gaps.iter().any(|gap| gap.len() > 2 * CELL_BYTES) {
        return false;
    }
    let pieces: Vec<Range<usize>> = gaps.iter().flat_map(split_into_cells).collect();
    let columns = |piece: &Range<usize>| piece.start % CELL_BYTES..(piece.end - 1) % CELL_BYTES + 1;
    let can_mend = |(at, piece): (usize, &Range<usize>)| {
        let (number, own) = (part_of(piece.start), columns(piece));
        let same_part = pieces[..at].iter().filter(|it| part_of(it.start) == number);
        parts.get(&number).is_some_and(|part| part.len() >= own.end)
            && (same_part.map(columns)).all(|it| it.end <= own.start || own.end <= it.start)
    };
    if !pieces.iter().enumerate().all(can_mend) {
        return false;
    }
    // Gaps hold zeros, so a piece is the XOR of its part and all of that part's cells.
    stream.resize(length, 0);
    for piece in pieces {
        let number = part_of(piece.start);
        let mut sum = parts[&number].clone();
        cells(number, length).for_each(|cell| xor(&mut sum, &stream[cell]));
        stream[piece.clone()].copy_from_slice(&sum[columns(&piece)]);
    }
    true
}

fn part_of(offset: usize) -> u32 {
    let cell = offset / CELL_BYTES;
    (cell / BLOCK_CELLS * 2 + cell % 2) as u32
}

fn cells(part: u32, length: usize) -> impl Iterator<Item = Range<usize>> {
    let first = part as usize / 2 * BLOCK_CELLS + part as usize % 2;
    let starts = (first..first + BLOCK_CELLS)
        .step_by(2)
        .map(|it| it * CELL_BYTES);
    let starts = starts.take_while(move |start| *start < length);
    starts.map(move |start| start..length.min(start + CELL_BYTES))
}

fn split_into_cells(gap: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let cells = gap.start / CELL_BYTES..gap.end.div_ceil(CELL_BYTES);
    cells.map(|cell| gap.start.max(cell * CELL_BYTES)..gap.end.min((cell + 1) * CELL_BYTES))
}

fn xor(sum: &mut [u8], cell: &[u8]) {
    sum.iter_mut()
        .zip(cell)
        .for_each(|(sum, byte)| *sum ^= byte);
}
