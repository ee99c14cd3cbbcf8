//! Products in 16-bit integers, with AVX-512's VNNI, which does four times as many at once as floating point.
//!
//! Each number is cut into two limbs of 12 bits. Karatsuba's trick then needs three products: of the low
//! limbs, of the high ones, and of their sums. The third's total wraps, but what is left of it without the others does not.

#![allow(
    unsafe_code,
    reason = "the one call follows a check for the instructions that it needs"
)]

use std::arch::x86_64::*;
use std::array::from_fn;

use aligned_vec::AVec;
use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::{BAND, LINE, Step, Tile, at_least, prefetch};
use crate::modular::{Q, Q_BITS};

/// No product of limbs is over 2²², and the middle total has two for each term.
pub(super) const TERMS: usize = 256;
const LIMB_BITS: u32 = 12;
/// The low limb, the high one, and their sum.
const LIMBS: usize = 3;
/// A lane multiplies two inputs at once.
const PAIRS: usize = TERMS / 2;

/// A last line with no more residues than this multiplies so many pairs at once. A city's page has 52 residues.
const QUARTER: usize = LINE / 4;

type Row = [__m512i; BAND / LINE];

/// It exists only on a processor that has the instructions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limbs(());

impl Limbs {
    pub(crate) fn new() -> Option<Self> {
        let has = is_x86_feature_detected!("avx512vnni")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl");
        has.then_some(Self(()))
    }

    pub(super) fn add(self, step: Step, room: &mut AVec<i32>) {
        unsafe { add(step, room) }
    }
}

#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn add(mut step: Step, room: &mut AVec<i32>) {
    let pairs = step.rows.len().div_ceil(2).next_multiple_of(QUARTER);
    let (each, bands) = (LIMBS * pairs * BAND, step.panel.bands.len());
    let room = at_least(room, bands * each + 8 * LIMBS * PAIRS);
    let (factors, numbers) = room.split_at_mut(bands * each);
    for ((rows, residues), out) in step.bands().zip(factors.chunks_exact_mut(each)) {
        load(rows, residues, cast_slice_mut(out));
    }
    let (factors, residues) = (cast_slice(factors), step.residues);
    while let Some(tile) = step.next_tile::<8>() {
        multiply(tile, (factors, pairs, residues), numbers);
    }
    while let Some(tile) = step.next_tile::<2>() {
        multiply(tile, (factors, pairs, residues), numbers);
    }
    if let Some(tile) = step.next_tile::<1>() {
        multiply(tile, (factors, pairs, residues), numbers);
    }
}

/// The limbs of 32 numbers within 2²³ of zero, in the order that `picks` gives their low halves.
/// The low and high ones are within 2¹¹.
#[inline]
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn limbs([first, second]: [__m512i; 2], picks: [i16; 2 * LINE]) -> [__m512i; LIMBS] {
    let halves = |first, second| _mm512_permutex2var_epi16(first, cast(picks), second);
    let half = _mm512_set1_epi32(1 << LIMB_BITS >> 1);
    let high = |it| _mm512_srai_epi32::<LIMB_BITS>(_mm512_add_epi32(it, half));
    let high = halves(high(first), high(second));
    let low = _mm512_sub_epi16(halves(first, second), _mm512_slli_epi16::<LIMB_BITS>(high));
    [low, high, _mm512_add_epi16(low, high)]
}

/// For each limb and pair of inputs, a row that has both inputs' limbs in each lane.
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn load(rows: &[[i32; BAND]], residues: usize, out: &mut [Row]) {
    let (pairs, in_turn) = (
        out.len() / LIMBS,
        from_fn(|it| (it / 2 * 2 + it % 2 * 32) as i16),
    );
    let half = _mm512_set1_epi32(1 << Q_BITS >> 1);
    let reduced = |it| minus_q_times(it, _mm512_srai_epi32::<24>(_mm512_add_epi32(it, half)));
    let (lows, rest) = out.split_at_mut(pairs);
    let (highs, sums) = rest.split_at_mut(pairs);
    for (pair, ((lows, highs), sums)) in lows.iter_mut().zip(highs).zip(sums).enumerate() {
        let row = |nth| rows.get(2 * pair + nth).unwrap_or(&[0; BAND]);
        for line in 0..if residues > LINE { 2 } else { 1 } {
            let small = |nth| reduced(reduced(cast(row(nth).as_chunks::<LINE>().0[line])));
            [lows[line], highs[line], sums[line]] = limbs([small(0), small(1)], in_turn);
        }
    }
    if has_quarter(residues) {
        let by_residue: [_; LINE] = from_fn(|it| (it % QUARTER * QUARTER + it / QUARTER) as i32);
        for rows in out.as_chunks_mut::<QUARTER>().0 {
            let firsts: [_; QUARTER] = from_fn(|it| _mm512_castsi512_si128(rows[it][1]));
            rows[0][1] = _mm512_permutexvar_epi32(cast(by_residue), cast(firsts));
        }
    }
}

fn has_quarter(residues: usize) -> bool {
    (LINE + 1..=LINE + QUARTER).contains(&residues)
}

#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn multiply<const SLOTS: usize>(
    mut tile: Tile<SLOTS>,
    (factors, pairs, residues): (&[Row], usize, usize),
    numbers: &mut [i32],
) {
    let numbers = numbers
        .as_chunks_mut::<PAIRS>()
        .0
        .as_chunks_mut::<SLOTS>()
        .0;
    let numbers = numbers.first_chunk_mut::<LIMBS>().expect("it has room");
    for (slot, inputs) in tile.inputs.iter().enumerate() {
        let [lows, highs, sums] = &mut *numbers;
        let (lows, highs) = (
            cast_slice_mut(&mut lows[slot]),
            cast_slice_mut(&mut highs[slot]),
        );
        let sums = cast_slice_mut(&mut sums[slot]);
        for (((lines, low), high), sum) in inputs.chunks(2).zip(lows).zip(highs).zip(sums) {
            let lines = [cast(lines[0]), cast(lines[lines.len() - 1])];
            [*low, *high, *sum] = limbs(lines, from_fn(|it| 2 * it as i16));
        }
    }
    let coming = tile.coming;
    let mut coming = coming.chunks(SLOTS.div_ceil(factors.len() / pairs));
    for (first, factors) in (0..).step_by(BAND).zip(factors.chunks(LIMBS * pairs)) {
        let band = (factors, first, from_fn(|_| coming.next().unwrap_or(&[])));
        let (slots, residues) = ((&mut *tile.sums, tile.stride), residues - first);
        if residues > LINE + QUARTER {
            add_band::<SLOTS, 2>(slots, band, numbers);
            continue;
        }
        add_band::<SLOTS, 1>(slots, band, numbers);
        if has_quarter(residues) {
            add_quarter(&mut tile, factors, first + LINE, numbers);
        }
    }
}

type Coming<'a> = &'a [*const [i32; LINE]];

#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn add_band<const SLOTS: usize, const WIDTH: usize>(
    (sums, stride): (&mut [i32], usize),
    (factors, first, coming): (&[Row], usize, [Coming; LIMBS]),
    numbers: &[[[i32; PAIRS]; SLOTS]; LIMBS],
) {
    let pairs = factors.len() / LIMBS;
    let limb = |it: usize| {
        totals::<SLOTS, WIDTH>(&factors[it * pairs..][..pairs], &numbers[it], coming[it])
    };
    let (lows, highs, boths) = (limb(0), limb(1), limb(2));
    for slot in 0..SLOTS {
        let sums = sums[slot * stride + first..].as_chunks_mut::<LINE>().0;
        for (line, sums) in sums[..WIDTH].iter_mut().enumerate() {
            let totals = [lows[slot][line], highs[slot][line], boths[slot][line]];
            *sums = cast(added(cast(*sums), totals));
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn totals<const SLOTS: usize, const WIDTH: usize>(
    rows: &[Row],
    numbers: &[[i32; PAIRS]; SLOTS],
    coming: Coming,
) -> [[__m512i; WIDTH]; SLOTS] {
    let mut totals = [[_mm512_setzero_si512(); WIDTH]; SLOTS];
    for (nth, rows) in (0..PAIRS / QUARTER).zip(rows.as_chunks::<QUARTER>().0) {
        if nth % 2 == 0 {
            prefetch(coming, nth / 2);
        }
        for (pair, row) in (nth * QUARTER..).zip(rows) {
            for (totals, numbers) in totals.iter_mut().zip(numbers) {
                let number = _mm512_set1_epi32(numbers[pair]);
                for (total, factor) in totals.iter_mut().zip(row) {
                    *total = _mm512_dpwssd_epi32(*total, *factor, number);
                }
            }
        }
    }
    totals
}

/// Each residue has four lanes, for four pairs, which are added together at the end.
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn add_quarter<const SLOTS: usize>(
    tile: &mut Tile<SLOTS>,
    factors: &[Row],
    first: usize,
    numbers: &[[[i32; PAIRS]; SLOTS]; LIMBS],
) {
    let mut totals = [[_mm512_setzero_si512(); SLOTS]; LIMBS];
    let limbs = factors.chunks(factors.len() / LIMBS).zip(numbers);
    for (out, (rows, numbers)) in totals.iter_mut().zip(limbs) {
        let mut totals = [_mm512_setzero_si512(); SLOTS];
        for (nth, rows) in (0..PAIRS / QUARTER).zip(rows.as_chunks::<QUARTER>().0) {
            for (total, numbers) in totals.iter_mut().zip(numbers) {
                let numbers = _mm512_broadcast_i32x4(cast(numbers.as_chunks::<QUARTER>().0[nth]));
                *total = _mm512_dpwssd_epi32(*total, rows[0][1], numbers);
            }
        }
        *out = totals;
    }
    let [lows, highs, boths] = &totals;
    for slot in 0..SLOTS {
        let it = added(
            _mm512_setzero_si512(),
            [lows[slot], highs[slot], boths[slot]],
        );
        let it = _mm512_add_epi32(it, _mm512_shuffle_epi32::<_MM_PERM_CDAB>(it));
        let it = _mm512_add_epi32(it, _mm512_shuffle_epi32::<_MM_PERM_BADC>(it));
        let sums = &mut tile.sums[slot * tile.stride + first..]
            .as_chunks_mut::<LINE>()
            .0[0];
        let it = _mm512_add_epi32(cast(*sums), _mm512_maskz_compress_epi32(0x1111, it));
        *sums = cast(folded(it));
    }
}

#[inline]
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn minus_q_times(x: __m512i, times: __m512i) -> __m512i {
    _mm512_sub_epi32(x, _mm512_mullo_epi32(times, _mm512_set1_epi32(Q)))
}

/// The same residue within 2²⁵ of zero, for any number.
#[inline]
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn folded(x: __m512i) -> __m512i {
    minus_q_times(x, _mm512_srai_epi32::<24>(x))
}

/// The sum, with the three totals at their worths. The result is within 2²⁵ of zero.
///
/// Since 2²⁴ is 2¹⁴ − 1 modulo q, they come to low − high + 2¹² × (middle + 4 × high).
#[inline]
#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn added(sum: __m512i, [low, high, both]: [__m512i; LIMBS]) -> __m512i {
    let (plus, minus) = (|a, b| _mm512_add_epi32(a, b), |a, b| _mm512_sub_epi32(a, b));
    let middle = minus(minus(both, low), high);
    let upper = plus(folded(middle), _mm512_slli_epi32::<2>(folded(high)));
    let shifted = _mm512_slli_epi32::<LIMB_BITS>(upper);
    let upper = minus_q_times(shifted, _mm512_srai_epi32::<LIMB_BITS>(upper));
    folded(plus(plus(sum, folded(minus(low, high))), upper))
}
