//! The forms that need particular instructions of x86-64.
//!
//! A sum of rows is a product of matrices of bits. GFNI multiplies 64 bytes by matrices of 8 × 8 in one
//! instruction, so it adds eight rows at once with no table of their sums.

#![allow(
    unsafe_code,
    reason = "each call follows a check for the instructions that it needs"
)]

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;

use super::{BATCH, Element, Subsets};

/// Turns 8 words of 8 bytes round, so that word i holds byte i of each.
const TRANSPOSE: [u64; 8] = {
    let (mut words, mut nth) = ([0x3830_2820_1810_0800; 8], 0);
    while nth < 8 {
        words[nth] += nth as u64 * 0x0101_0101_0101_0101;
        nth += 1;
    }
    words
};

/// It exists only on a processor that has the instructions.
pub(crate) struct Matrices {
    /// For each word of a row and then each group of eight rows, a matrix for each of the word's bytes.
    matrices: Vec<__m512i>,
    groups: usize,
}

fn has_wide() -> bool {
    is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("gfni")
        && is_x86_feature_detected!("vpclmulqdq")
        && is_x86_feature_detected!("vaes")
}

impl Matrices {
    pub fn new(rows: &[u8], row_bytes: usize) -> Option<Self> {
        has_wide().then(|| unsafe { Self::transposed(rows, row_bytes) })
    }

    pub fn sum_bytes(&self) -> usize {
        8 * self.matrices.len() / self.groups
    }

    pub fn add_up(&self, subsets: &Subsets, sums: &mut [u8]) {
        match sums.len() <= 8 * self.sum_bytes() {
            true => unsafe { self.multiply::<1>(subsets, sums) },
            false => unsafe { self.multiply::<{ BATCH / 8 }>(subsets, sums) },
        }
    }

    #[target_feature(enable = "avx512vbmi,gfni")]
    fn transposed(rows: &[u8], row_bytes: usize) -> Self {
        let groups = rows.len().div_ceil(8 * row_bytes);
        let mut matrices = vec![_mm512_setzero_si512(); groups * row_bytes.div_ceil(8)];
        let words: &mut [[[u8; 8]; 8]] = bytemuck::cast_slice_mut(&mut matrices);
        for (nth, row) in rows.chunks(row_bytes).enumerate() {
            let ((whole, rest), mut last) = (row.as_chunks(), [0; 8]);
            last[..rest.len()].copy_from_slice(rest);
            for (words, word) in words.chunks_mut(groups).zip(whole.iter().chain([&last])) {
                // The instruction numbers a matrix's rows from its last byte.
                words[nth / 8][7 - nth % 8] = *word;
            }
        }
        let bits = _mm512_set1_epi64(0x0102_0408_1020_4080);
        for matrix in &mut matrices {
            let bytes = _mm512_permutexvar_epi8(cast(TRANSPOSE), *matrix);
            *matrix = _mm512_gf2p8affine_epi64_epi8::<0>(bits, bytes);
        }
        Self { matrices, groups }
    }

    /// For up to 8 × `N` subsets.
    #[target_feature(enable = "avx512vbmi,gfni")]
    fn multiply<const N: usize>(&self, subsets: &Subsets, sums: &mut [u8]) {
        for (word, matrices) in self.matrices.chunks(self.groups).enumerate() {
            let mut added = [_mm512_setzero_si512(); N];
            for (matrix, bits) in matrices.iter().zip(subsets) {
                for (added, bits) in added.iter_mut().zip(bits.as_chunks().0) {
                    let bits = _mm512_set1_epi64(i64::from_le_bytes(*bits));
                    *added =
                        _mm512_xor_si512(*added, _mm512_gf2p8affine_epi64_epi8::<0>(bits, *matrix));
                }
            }
            let added: [[[u8; 8]; 8]; N] =
                from_fn(|nth| cast(_mm512_permutexvar_epi8(cast(TRANSPOSE), added[nth])));
            for (sum, added) in sums.chunks_mut(self.sum_bytes()).zip(added.as_flattened()) {
                sum.as_chunks_mut().0[word] = *added;
            }
        }
    }
}

pub(super) fn products(weights: &[Element], hashes: [&[Element]; 2]) -> Option<[u128; 2]> {
    match has_wide() {
        true => Some(unsafe { products_by_eight(weights, hashes) }),
        false => is_x86_feature_detected!("pclmulqdq")
            .then(|| unsafe { products_by_one(weights, hashes) }),
    }
}

#[target_feature(enable = "pclmulqdq")]
fn products_by_one(weights: &[Element], hashes: [&[Element]; 2]) -> [u128; 2] {
    let mut sums = [_mm_setzero_si128(); 2];
    for (weight, (first, second)) in weights.iter().zip(hashes[0].iter().zip(hashes[1])) {
        let (weight, halves) = (cast([*weight, [0; 8]]), cast([*first, *second]));
        sums[0] = _mm_xor_si128(sums[0], _mm_clmulepi64_si128::<0x00>(weight, halves));
        sums[1] = _mm_xor_si128(sums[1], _mm_clmulepi64_si128::<0x10>(weight, halves));
    }
    cast(sums)
}

#[target_feature(enable = "avx512f,vpclmulqdq")]
fn products_by_eight(weights: &[Element], hashes: [&[Element]; 2]) -> [u128; 2] {
    let [weights, first, second] = [weights, hashes[0], hashes[1]].map(<[_]>::as_chunks::<8>);
    let mut sums = [_mm512_setzero_si512(); 2];
    for (weights, (first, second)) in weights.0.iter().zip(first.0.iter().zip(second.0)) {
        for (sum, halves) in sums.iter_mut().zip([first, second]) {
            let even = _mm512_clmulepi64_epi128::<0x00>(cast(*weights), cast(*halves));
            let odd = _mm512_clmulepi64_epi128::<0x11>(cast(*weights), cast(*halves));
            *sum = _mm512_xor_si512(*sum, _mm512_xor_si512(even, odd));
        }
    }
    let rest = products_by_one(weights.1, [first.1, second.1]);
    from_fn(|half| (cast::<_, [u128; 4]>(sums[half]).iter()).fold(rest[half], |sum, it| sum ^ it))
}

/// The library's counter mode takes three times as long over streams this short.
pub(super) fn add_stream(key: [u8; 16], out: &mut [u8]) -> Option<()> {
    has_wide().then(|| unsafe { add_stream_by_32(key, out) })
}

#[target_feature(enable = "avx512f,vaes")]
fn add_stream_by_32(key: [u8; 16], out: &mut [u8]) {
    let mut key: __m128i = cast(key);
    let mut keys = [_mm512_broadcast_i32x4(key); 11];
    for (wide, constant) in keys[1..]
        .iter_mut()
        .zip([1, 2, 4, 8, 16, 32, 64, 128, 27, 54])
    {
        // With the rotated last word in every column, a last round only substitutes its bytes.
        let rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f_0e0d));
        key = _mm_xor_si128(key, _mm_slli_si128::<4>(key));
        key = _mm_xor_si128(key, _mm_slli_si128::<8>(key));
        key = _mm_xor_si128(key, _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant)));
        *wide = _mm512_broadcast_i32x4(key);
    }
    let mut counters: __m512i = cast([0u128, 1, 2, 3]);
    for out in out.chunks_mut(512) {
        let mut blocks = [keys[0]; 8];
        for block in &mut blocks {
            *block = _mm512_xor_si512(*block, counters);
            counters = _mm512_add_epi64(counters, cast([4u128; 4]));
        }
        for key in &keys[1..10] {
            for block in &mut blocks {
                *block = _mm512_aesenc_epi128(*block, *key);
            }
        }
        for block in &mut blocks {
            *block = _mm512_aesenclast_epi128(*block, keys[10]);
        }
        for (byte, stream) in out.iter_mut().zip(bytemuck::bytes_of(&blocks)) {
            *byte ^= stream;
        }
    }
}
