//! The XOR of many subsets of one bucket's blocks, in one pass over them.
//!
//! A subset takes half of the blocks, so summing each alone is as slow as the memory that they are in.

pub(super) const LINE_BYTES: usize = 64;

/// One line of the processor's cache. A vector that straddled two would take two loads.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct CacheLine(pub [u8; LINE_BYTES]);

/// Blocks that every subset goes through before the next are read. They fit the fastest cache, and
/// their bits fit a word wherever in a byte they start.
const STRIP: usize = 56;
/// Lines of a sum that stay in registers while a strip is added. A default block has as many.
const GROUP_LINES: usize = 4;

/// A subset of the blocks from `first` on, and the XOR of those that the pass has reached.
pub(super) struct Sum<'a> {
    pub first: usize,
    pub blocks: usize,
    /// One for each block, from the least significant.
    pub bits: &'a [u8],
    /// As long as the longest of its blocks.
    pub lines: &'a mut [CacheLine],
}

struct Pass<'a, 'b>(&'a [&'a [CacheLine]], &'a mut [Sum<'b>]);

pub(super) fn add_all(blocks: &[&[CacheLine]], sums: &mut [Sum<'_>]) {
    pulp::Arch::new().dispatch(Pass(blocks, sums));
}

impl CacheLine {
    pub const ZERO: Self = Self([0; LINE_BYTES]);
}

/// It is compiled for each width of vector, so all that it calls must be inlined.
impl pulp::WithSimd for Pass<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let (Self(blocks, sums), mut start) = (self, 0);
        for alike in blocks.chunk_by(|one, other| one.len() == other.len()) {
            for strip in alike.chunks(STRIP) {
                for line in (0..strip[0].len()).step_by(GROUP_LINES) {
                    match strip[0].len() - line {
                        1 => add_strip::<1>(sums, start, strip, line),
                        2 => add_strip::<2>(sums, start, strip, line),
                        3 => add_strip::<3>(sums, start, strip, line),
                        _ => add_strip::<GROUP_LINES>(sums, start, strip, line),
                    }
                }
                start += strip.len();
            }
        }
    }
}

/// Adds `N` lines, from `line` on, of the blocks in `strip`, which are those from `start` on.
#[inline(always)]
fn add_strip<const N: usize>(
    sums: &mut [Sum<'_>],
    start: usize,
    strip: &[&[CacheLine]],
    line: usize,
) {
    // One for each bit of a word, so that the loop below checks no bounds.
    let mut groups = [&[CacheLine::ZERO; N]; u64::BITS as usize];
    for (group, block) in groups.iter_mut().zip(strip) {
        *group = block[line..].first_chunk().expect("the blocks are alike");
    }
    for sum in sums {
        let mut chosen = sum.chosen(start, strip.len());
        if chosen == 0 {
            continue;
        }
        let mut added = [CacheLine::ZERO; N];
        while chosen != 0 {
            xor(&mut added, groups[chosen.trailing_zeros() as usize]);
            chosen &= chosen - 1;
        }
        xor(&mut sum.lines[line..line + N], &added);
    }
}

impl Sum<'_> {
    /// A bit for each of so many blocks from `start` on.
    #[inline(always)]
    fn chosen(&self, start: usize, blocks: usize) -> u64 {
        let from = start.max(self.first);
        let end = (start + blocks).min(self.first + self.blocks);
        if from >= end {
            return 0;
        }
        let bit = from - self.first;
        let bytes = &self.bits[bit / 8..];
        let word = match bytes.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => (bytes.iter().rev()).fold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        (word >> (bit % 8) & ((1 << (end - from)) - 1)) << (from - start)
    }
}

#[inline(always)]
fn xor(sum: &mut [CacheLine], lines: &[CacheLine]) {
    for (sum, line) in sum.iter_mut().zip(lines) {
        for (byte, other) in sum.0.iter_mut().zip(line.0) {
            *byte ^= other;
        }
    }
}
