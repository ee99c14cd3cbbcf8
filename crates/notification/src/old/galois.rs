//! GF(2¹²), in which bundles' tags are computed. Its elements are polynomials in t modulo t¹² + t³ + 1.
//!
//! No branch or address depends on a value.

use std::array::from_fn;

const BITS: usize = 12;
const MODULUS: u16 = 0x1009;

/// Two elements take this many bytes, the highest bit first.
pub(crate) const PAIR_BYTES: usize = 3;

/// An element in each of `N` lanes, ready to multiply by. The lanes are independent, and compile to
/// vector instructions.
pub(crate) struct Factor<const N: usize>([[u16; N]; BITS]);

impl<const N: usize> Factor<N> {
    pub fn new(mut shifted: [u16; N]) -> Self {
        let mut shifts = [shifted; BITS];
        for shift in &mut shifts[1..] {
            shifted = shifted.map(|it| (it << 1) ^ (spread(it, BITS - 1) & MODULUS));
            *shift = shifted;
        }
        Self(shifts)
    }

    /// The value here of each lane's polynomial, whose coefficients start with the constant.
    pub fn evaluate(&self, coefficients: &[[u16; N]]) -> [u16; N] {
        let step = |sum, coefficient: &[u16; N]| self.multiply_add(sum, *coefficient);
        let highest = coefficients.split_last();
        highest.map_or([0; N], |(last, rest)| rest.iter().rfold(*last, step))
    }

    pub fn multiply_add(&self, other: [u16; N], mut sum: [u16; N]) -> [u16; N] {
        for (bit, shift) in self.0.iter().enumerate() {
            sum = from_fn(|lane| sum[lane] ^ (shift[lane] & spread(other[lane], bit)));
        }
        sum
    }
}

/// All ones if that bit is set, and otherwise zero.
fn spread(element: u16, bit: usize) -> u16 {
    ((element << (15 - bit)).cast_signed() >> 15).cast_unsigned()
}

pub(crate) fn decode([a, b, c]: [u8; PAIR_BYTES]) -> [u16; 2] {
    [
        u16::from_be_bytes([a, b]) >> 4,
        u16::from_be_bytes([b & 0xf, c]),
    ]
}
