//! Numbers of an even number of bits, packed with the least significant bit first.

/// So many numbers fill whole bytes.
const GROUP: usize = 4;

pub(crate) const fn packed_bytes(count: usize, bits: usize) -> usize {
    (count * bits).div_ceil(8)
}

/// Each number must be from 0 to 2^`BITS` − 1. Spare bits are zero.
#[inline(always)]
pub(crate) fn pack<const BITS: usize>(numbers: &[i32], out: &mut Vec<u8>) {
    let joined = |group: &[i32]| {
        let shifted = (0..)
            .zip(group)
            .map(|(nth, &it)| u128::from(it as u32) << (nth * BITS));
        shifted.fold(0, |word, it| word | it).to_le_bytes()
    };
    let (start, each) = (out.len(), packed_bytes(GROUP, BITS));
    out.resize(start + packed_bytes(numbers.len(), BITS), 0);
    let (groups, rest) = numbers.as_chunks::<GROUP>();
    let (whole, last) = out[start..].split_at_mut(groups.len() * each);
    for (out, group) in whole.chunks_exact_mut(each).zip(groups) {
        out.copy_from_slice(&joined(group)[..each]);
    }
    last.copy_from_slice(&joined(rest)[..last.len()]);
}

/// Zeros follow the last, up to a multiple of 16 numbers. Inlined into vector code it would gather, which is slower.
#[inline(never)]
pub(crate) fn unpack<const BITS: usize>(bytes: &[u8]) -> Vec<i32> {
    const COUNT: usize = 16;
    let each = packed_bytes(COUNT, BITS);
    let parted = |group: &[u8], out: &mut [i32; COUNT]| {
        for (nth, out) in out.iter_mut().enumerate() {
            let start = (nth * BITS / 8).min(each - 4);
            let word = u32::from_le_bytes(*group[start..].first_chunk().expect("it has four"));
            *out = (word >> (nth * BITS - 8 * start)) as i32 & ((1 << BITS) - 1);
        }
    };
    let mut numbers = vec![[0; COUNT]; bytes.len().div_ceil(each)];
    let (groups, mut last) = (bytes.chunks_exact(each), [0; 4 * COUNT]);
    if let (rest @ [_, ..], Some(out)) = (groups.remainder(), numbers.last_mut()) {
        last[..rest.len()].copy_from_slice(rest);
        parted(&last, out);
    }
    for (group, out) in groups.zip(&mut numbers) {
        parted(group, out);
    }
    numbers.into_flattened()
}
