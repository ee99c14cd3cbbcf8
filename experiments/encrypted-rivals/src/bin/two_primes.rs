//! A city's matrix product over two 12-bit primes in place of q, with AVX-512 VNNI.

use std::arch::x86_64::*;

use encrypted_rivals::{CHANNELS, ROW_BYTES, SLOTS, median, print_ours, timed};

/// Eight blocks for each prime. Each is cut in two, so that no sum overflows.
const PANELS: usize = 2 * 8 * 2;
/// One instruction takes two inputs, of a block's 929.
const PAIRS: usize = 233;
/// For 52 residues.
const VECTORS: usize = 4;
const TILE: usize = 6;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Vector([[i16; 2]; 16]);
type Question = Vec<[[i16; 2]; PAIRS]>;
type Sums = [[[i32; 16]; VECTORS]; PANELS];

#[target_feature(enable = "avx512f,avx512vnni")]
fn multiply(matrix: &[[[Vector; VECTORS]; PAIRS]], questions: &[Question], sums: &mut [Sums]) {
    for (panel, factors) in matrix.iter().enumerate() {
        for (tile, sums) in sums.as_chunks_mut::<TILE>().0.iter_mut().enumerate() {
            let inputs = |slot: usize| &questions[(tile * TILE + slot) % questions.len()][panel];
            let (now, next): ([_; TILE], [_; TILE]) = (
                std::array::from_fn(inputs),
                std::array::from_fn(|it| inputs(TILE + it)),
            );
            let mut products = [[_mm512_setzero_si512(); VECTORS]; TILE];
            for (pair, row) in factors.iter().enumerate() {
                _mm_prefetch::<_MM_HINT_T0>(
                    next[pair / 16 % TILE]
                        .as_ptr()
                        .wrapping_add(pair % 16 * 16)
                        .cast(),
                );
                // Both types are 64 plain bytes.
                let row: [__m512i; VECTORS] = unsafe { std::mem::transmute(*row) };
                for (products, inputs) in products.iter_mut().zip(now) {
                    let pair = _mm512_set1_epi32(unsafe {
                        std::mem::transmute::<[i16; 2], i32>(inputs[pair])
                    });
                    for (product, factor) in products.iter_mut().zip(row) {
                        *product = _mm512_dpwssd_epi32(*product, factor, pair);
                    }
                }
            }
            for (sums, products) in sums.iter_mut().zip(products) {
                sums[panel] = unsafe { std::mem::transmute::<[__m512i; VECTORS], _>(products) };
            }
        }
    }
}

fn main() {
    print_ours(&Vec::from_iter(
        (0..CHANNELS * ROW_BYTES).map(|_| rand::random::<u8>()),
    ));
    if !is_x86_feature_detected!("avx512vnni") {
        return println!("this processor lacks AVX-512 VNNI");
    }
    fn many<T, const N: usize>(each: impl Fn() -> T) -> [T; N] {
        std::array::from_fn(|_| each())
    }
    let pair = || many(|| rand::random_range(-2048..2048));
    let matrix = Vec::from_iter((0..PANELS).map(|_| many(|| many(|| Vector(many(pair))))));
    let questions =
        Vec::from_iter((0..SLOTS).map(|_| Vec::from_iter((0..PANELS).map(|_| many(pair)))));
    let mut sums = vec![[[[0; 16]; VECTORS]; PANELS]; SLOTS];
    let all = |_| timed(|| unsafe { multiply(&matrix, &questions, &mut sums) }).1 / SLOTS as f64;
    let time = median((0..9).map(all).collect());
    for (question, sums) in questions.iter().zip(&sums) {
        for (panel, residue) in (0..PANELS).flat_map(|panel| (0..52).map(move |it| (panel, it))) {
            let factors = matrix[panel]
                .iter()
                .flat_map(|it| it[residue / 16].0[residue % 16]);
            let terms = factors
                .zip(question[panel].as_flattened())
                .map(|(a, b)| i64::from(a) * i64::from(*b));
            assert_eq!(
                i64::from(sums[panel][residue / 16][residue % 16]),
                terms.sum::<i64>()
            );
        }
    }
    println!("two primes: {time:.1} µs a slot, with no reducing, transform or rounding");
}
