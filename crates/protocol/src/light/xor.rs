//! The XOR of many subsets of one bucket's blocks, in one pass over them.
//!
//! A subset takes half of the blocks, so summing each alone is as slow as the memory that they are in.

pub(super) const LINE_BYTES: usize = 64;
pub(super) type CacheLine = [u8; LINE_BYTES];

/// Blocks that every subset goes through before the next are read. They fit the fastest cache, and
/// their bits fit a word wherever in a byte they start.
const STRIP: usize = 56;
/// Lines of a sum that stay in registers while a strip is added. A default block has as many.
const GROUP_LINES: usize = 5;

/// A subset of the blocks from `first` on, and the XOR of those that the pass has reached.
pub(super) struct Sum<'a> {
    pub first: usize,
    pub blocks: usize,
    /// One for each block, from the least significant.
    pub bits: &'a [u8],
    /// As long as the longest of its blocks.
    pub lines: Vec<CacheLine>,
}

struct Pass<'a, 'b>(&'a [&'a [CacheLine]], &'a mut [Sum<'b>]);

pub(super) fn add_all(blocks: &[&[CacheLine]], sums: &mut [Sum<'_>]) {
    pulp::Arch::new().dispatch(Pass(blocks, sums));
}

/// It is compiled for each width of vector, so all that it calls must be inlined.
impl pulp::WithSimd for Pass<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let (Self(blocks, sums), mut start) = (self, 0);
        for alike in blocks.chunk_by(|one, other| one.len() == other.len()) {
            for strip in alike.chunks(STRIP) {
                for sum in &mut *sums {
                    sum.add_strip(start, strip);
                }
                start += strip.len();
            }
        }
    }
}

impl Sum<'_> {
    /// `strip` is the blocks from `start` on.
    #[inline(always)]
    fn add_strip(&mut self, start: usize, strip: &[&[CacheLine]]) {
        let from = start.max(self.first);
        let end = (start + strip.len()).min(self.first + self.blocks);
        if from >= end {
            return;
        }
        let (strip, bit) = (&strip[from - start..], from - self.first);
        let bytes = self.bits[bit / 8..].iter().take(8).rev();
        let word = bytes.fold(0, |word, byte| word << 8 | u64::from(*byte));
        let chosen = word >> (bit % 8) & ((1 << (end - from)) - 1);
        let lines = &mut self.lines[..strip[0].len()];
        for (group, lines) in lines.chunks_mut(GROUP_LINES).enumerate() {
            let first = group * GROUP_LINES;
            match lines.len() {
                1 => add::<1>(lines, strip, chosen, first),
                2 => add::<2>(lines, strip, chosen, first),
                3 => add::<3>(lines, strip, chosen, first),
                4 => add::<4>(lines, strip, chosen, first),
                _ => add::<GROUP_LINES>(lines, strip, chosen, first),
            }
        }
    }
}

/// Adds `N` lines, from `first` on, of each block whose bit is set in `chosen`.
#[inline(always)]
fn add<const N: usize>(
    sum: &mut [CacheLine],
    blocks: &[&[CacheLine]],
    mut chosen: u64,
    first: usize,
) {
    let mut added = [[0; LINE_BYTES]; N];
    while chosen != 0 {
        xor(
            &mut added,
            &blocks[chosen.trailing_zeros() as usize][first..first + N],
        );
        chosen &= chosen - 1;
    }
    xor(sum, &added);
}

#[inline(always)]
fn xor(sum: &mut [CacheLine], lines: &[CacheLine]) {
    for (sum, line) in sum.iter_mut().zip(lines) {
        for (byte, other) in sum.iter_mut().zip(line) {
            *byte ^= other;
        }
    }
}
