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

/// Zeros fill up the last group.
#[inline(always)]
pub(crate) fn unpack<const BITS: usize>(bytes: &[u8]) -> std::vec::IntoIter<i32> {
    let parted = |group: &[u8]| -> [i32; GROUP] {
        let mut word = [0; 16];
        word[..group.len()].copy_from_slice(group);
        let word = u128::from_le_bytes(word);
        std::array::from_fn(|it| (word >> (it * BITS)) as i32 & ((1 << BITS) - 1))
    };
    let groups = bytes.chunks_exact(packed_bytes(GROUP, BITS));
    let (rest, mut numbers) = (groups.remainder(), Vec::with_capacity(groups.len() + 1));
    numbers.extend(groups.map(parted));
    numbers.extend((!rest.is_empty()).then(|| parted(rest)));
    numbers.into_flattened().into_iter()
}
