//! RFC 7748's ladder in eight lanes, with AVX-512's 52-bit products. No branch or address depends on a secret.

#![allow(
    unsafe_code,
    reason = "the one call follows a check for its instructions"
)]

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;
use curve25519_dalek::scalar::clamp_integer;

use super::Pair;

const LANES: usize = 8;
const LOW_51: u64 = (1 << 51) - 1;
/// (486662 − 2) / 4.
const A24: i64 = 121_665;

/// A number modulo 2²⁵⁵ − 19 in each lane, as five limbs of 51 bits, least first. Every limb is under
/// 2⁵¹ + 2¹⁸, so it fits a product's 52 bits.
type Element = [__m512i; 5];

/// Returns false if the processor lacks the instructions.
pub(super) fn multiply(pairs: &[Pair], products: &mut [[u8; 32]]) -> bool {
    if !(is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq")) {
        return false;
    }
    for (pairs, products) in pairs.chunks(LANES).zip(products.chunks_mut(LANES)) {
        let lanes = unsafe { ladder(from_fn(|lane| pairs[lane % pairs.len()])) };
        products.copy_from_slice(&lanes[..pairs.len()]);
    }
    true
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn ladder(pairs: [Pair; LANES]) -> [[u8; 32]; LANES] {
    let secrets = pairs.map(|(secret, _)| cast::<_, [u64; 4]>(clamp_integer(*secret)));
    let words: [__m512i; 4] = from_fn(|word| cast(secrets.map(|it| it[word])));
    let points = pairs.map(|(_, point)| decode(point));
    let x1: Element = from_fn(|limb| cast(points.map(|it| it[limb])));
    let (zero, mut one) = ([_mm512_setzero_si512(); 5], [_mm512_setzero_si512(); 5]);
    one[0] = _mm512_set1_epi64(1);
    let (mut x2, mut z2, mut x3, mut z3, mut swapped) = (one, zero, x1, one, 0);
    for place in (0..255).rev() {
        let bits = _mm512_test_epi64_mask(words[place / 64], _mm512_set1_epi64(1 << (place % 64)));
        swap(&mut x2, &mut x3, swapped ^ bits);
        swap(&mut z2, &mut z3, swapped ^ bits);
        swapped = bits;
        let (a, b) = (add(&x2, &z2), subtract(&x2, &z2));
        let (da, cb) = (times(&subtract(&x3, &z3), &a), times(&add(&x3, &z3), &b));
        let (aa, bb) = (square(&a), square(&b));
        let e = subtract(&aa, &bb);
        x3 = square(&add(&da, &cb));
        z3 = times(&x1, &square(&subtract(&da, &cb)));
        x2 = times(&aa, &bb);
        z2 = times(&e, &add_a24_times(&aa, &e));
    }
    // A clamped secret's last bit is 0, so no swap is left to undo.
    let limbs = times(&x2, &invert(&z2)).map(cast::<_, [u64; LANES]>);
    from_fn(|lane| encode(limbs.map(|it| it[lane])))
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn swap(a: &mut Element, b: &mut Element, lanes: __mmask8) {
    for (a, b) in a.iter_mut().zip(b) {
        (*a, *b) = (
            _mm512_mask_blend_epi64(lanes, *a, *b),
            _mm512_mask_blend_epi64(lanes, *b, *a),
        );
    }
}

/// Takes limbs of any size.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn carry(limbs: Element) -> Element {
    let (mut out, low) = (limbs, _mm512_set1_epi64(LOW_51 as i64));
    for limb in 1..5 {
        let over = _mm512_srli_epi64::<51>(limbs[limb - 1]);
        out[limb] = _mm512_add_epi64(_mm512_and_si512(limbs[limb], low), over);
    }
    let over = _mm512_srli_epi64::<51>(limbs[4]);
    out[0] = _mm512_madd52lo_epu64(_mm512_and_si512(limbs[0], low), over, _mm512_set1_epi64(19));
    out
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add(a: &Element, b: &Element) -> Element {
    let mut sum = *a;
    for limb in 0..5 {
        sum[limb] = _mm512_add_epi64(a[limb], b[limb]);
    }
    carry(sum)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn subtract(a: &Element, b: &Element) -> Element {
    let mut rest = *a;
    for limb in 0..5 {
        let twice_the_prime = 2 * (LOW_51 as i64 - if limb == 0 { 18 } else { 0 });
        let raised = _mm512_add_epi64(a[limb], _mm512_set1_epi64(twice_the_prime));
        rest[limb] = _mm512_sub_epi64(raised, b[limb]);
    }
    carry(rest)
}

/// The ten columns of a product, each under 2⁵⁶. A high half starts at bit 52, so it counts twice in the next column.
type Columns = [__m512i; 10];

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double(columns: &mut Columns) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// 2²⁵⁵ is 19.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn reduce(columns: Columns) -> Element {
    let (mut out, nineteen) = ([columns[0]; 5], _mm512_set1_epi64(19));
    for limb in 0..5 {
        out[limb] = _mm512_add_epi64(
            columns[limb],
            _mm512_mullo_epi64(columns[limb + 5], nineteen),
        );
    }
    carry(out)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn times(a: &Element, b: &Element) -> Element {
    let mut columns = [_mm512_setzero_si512(); 10];
    for i in 0..5 {
        for j in 0..5 {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], b[j]);
        }
    }
    double(&mut columns);
    for i in 0..5 {
        for j in 0..5 {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], b[j]);
        }
    }
    reduce(columns)
}

/// Products of two different limbs count twice.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square(a: &Element) -> Element {
    const MIXED: [(usize, usize); 10] = [
        (0, 1),
        (0, 2),
        (0, 3),
        (0, 4),
        (1, 2),
        (1, 3),
        (1, 4),
        (2, 3),
        (2, 4),
        (3, 4),
    ];
    let mut columns = [_mm512_setzero_si512(); 10];
    for (i, j) in MIXED {
        columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]);
    }
    double(&mut columns);
    for (i, j) in MIXED {
        columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]);
    }
    for i in 0..5 {
        columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], a[i], a[i]);
    }
    double(&mut columns);
    for i in 0..5 {
        columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], a[i], a[i]);
    }
    reduce(columns)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_a24_times(a: &Element, b: &Element) -> Element {
    let (mut columns, a24) = ([_mm512_setzero_si512(); 10], _mm512_set1_epi64(A24));
    for i in 0..5 {
        columns[i + 1] = _mm512_madd52hi_epu64(columns[i + 1], b[i], a24);
    }
    double(&mut columns);
    for i in 0..5 {
        columns[i] = _mm512_madd52lo_epu64(_mm512_add_epi64(columns[i], a[i]), b[i], a24);
    }
    reduce(columns)
}

/// To the power of 2²⁵⁵ − 21, which takes 0 to 0. `ones_N` has the exponent 2^N − 1.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn invert(z: &Element) -> Element {
    let shift_and_add = |high: &Element, bits: u32, low: &Element| {
        times(&(0..bits).fold(*high, |it, _| square(&it)), low)
    };
    let nine = shift_and_add(z, 3, z);
    let eleven = shift_and_add(z, 1, &nine);
    let ones_5 = shift_and_add(&eleven, 1, &nine);
    let ones_10 = shift_and_add(&ones_5, 5, &ones_5);
    let ones_20 = shift_and_add(&ones_10, 10, &ones_10);
    let ones_40 = shift_and_add(&ones_20, 20, &ones_20);
    let ones_50 = shift_and_add(&ones_40, 10, &ones_10);
    let ones_100 = shift_and_add(&ones_50, 50, &ones_50);
    let ones_200 = shift_and_add(&ones_100, 100, &ones_100);
    let ones_250 = shift_and_add(&ones_200, 50, &ones_50);
    shift_and_add(&ones_250, 5, &eleven)
}

/// It leaves out the last bit.
fn decode(bytes: &[u8; 32]) -> [u64; 5] {
    let [a, b, c, d]: [u64; 4] = cast(*bytes);
    [
        a,
        a >> 51 | b << 13,
        b >> 38 | c << 26,
        c >> 25 | d << 39,
        d >> 12,
    ]
    .map(|it| it & LOW_51)
}

fn encode(mut limbs: [u64; 5]) -> [u8; 32] {
    // It is under twice the prime, and reaches the prime if 19 more would carry out of the last limb.
    let mut over = 19 * limbs.iter().fold(19, |over, limb| (limb + over) >> 51);
    for limb in &mut limbs {
        (*limb, over) = ((*limb + over) & LOW_51, (*limb + over) >> 51);
    }
    let [a, b, c, d, e] = limbs;
    cast([
        a | b << 51,
        b >> 13 | c << 38,
        c >> 26 | d << 25,
        d >> 39 | e << 12,
    ])
}
