//! The two kinds of vector that are shared: small residues, and bytes under XOR.

use ctr::cipher::StreamCipher;

use crate::stream::Stream;

pub(crate) trait Ring: Copy {
    type Element: Copy + Default + Send + Sync;

    /// Whether every element is its own negative.
    fn is_binary(self) -> bool;
    fn add(self, sum: &mut [Self::Element], more: &[Self::Element]);
    fn subtract(self, rest: &mut [Self::Element], less: &[Self::Element]);
    fn random(self, from: &mut Stream<impl StreamCipher>, count: usize) -> Vec<Self::Element>;
    fn encode(self, elements: &[Self::Element]) -> Vec<u8>;
    /// `None` unless `bytes` has the length of `count` elements.
    fn decode(self, bytes: &[u8], count: usize) -> Option<Vec<Self::Element>>;

    fn sum(self, one: &[Self::Element], other: &[Self::Element]) -> Vec<Self::Element> {
        let mut sum = one.to_vec();
        self.add(&mut sum, other);
        sum
    }
}

/// Numbers below a modulus of at most 2¹⁵, packed into as few bits as they need.
#[derive(Clone, Copy)]
pub(crate) struct Residues(pub u16);

pub(crate) const BITS: Residues = Residues(2);

#[derive(Clone, Copy)]
pub(crate) struct Octets;

impl Residues {
    /// For a number below twice the modulus. It has no branch, and so vectorizes.
    fn reduce(self, number: u16) -> u16 {
        number.min(number.wrapping_sub(self.0))
    }

    fn width(self) -> usize {
        self.0.next_power_of_two().ilog2() as usize
    }
}

/// Calls a function whose width is a constant, which makes its shifts several times faster.
macro_rules! with_width {
    ($width:expr, $function:ident($argument:expr)) => {
        with_width!($width, $function($argument), 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($width:expr, $function:ident($argument:expr), $($each:literal)*) => {
        match $width {
            $($each => $function::<$each>($argument),)*
            _ => unreachable!("a modulus is from 2 to 2¹⁵"),
        }
    };
}

impl Ring for Residues {
    type Element = u16;

    fn is_binary(self) -> bool {
        self.0 == 2
    }

    fn add(self, sum: &mut [u16], more: &[u16]) {
        (sum.iter_mut().zip(more)).for_each(|(sum, more)| *sum = self.reduce(*sum + more));
    }

    fn subtract(self, rest: &mut [u16], less: &[u16]) {
        for (rest, less) in rest.iter_mut().zip(less) {
            *rest = self.reduce(*rest + (self.0 - less));
        }
    }

    fn random(self, from: &mut Stream<impl StreamCipher>, count: usize) -> Vec<u16> {
        match self.is_binary() {
            true => self
                .decode(&from.bytes(count.div_ceil(8)), count)
                .expect("a bit for each"),
            false => from.below(count, |_| self.0),
        }
    }

    fn encode(self, elements: &[u16]) -> Vec<u8> {
        with_width!(self.width(), pack(elements))
    }

    fn decode(self, bytes: &[u8], count: usize) -> Option<Vec<u16>> {
        (bytes.len() == count.div_ceil(8) * self.width()).then_some(())?;
        let mut elements = with_width!(self.width(), unpack(bytes));
        elements.truncate(count);
        elements.iter_mut().for_each(|it| *it = self.reduce(*it));
        Some(elements)
    }
}

/// Eight elements take `WIDTH` bytes.
fn pack<const WIDTH: usize>(elements: &[u16]) -> Vec<u8> {
    let packed = |eight: &[u16]| -> [u8; WIDTH] {
        let bits = (eight.iter().rev()).fold(0, |bits, it| bits << WIDTH | u128::from(*it));
        *bits.to_le_bytes().first_chunk().expect("at most 16 bytes")
    };
    let (whole, rest) = elements.as_chunks::<8>();
    let last = (!rest.is_empty()).then(|| packed(rest));
    Vec::from_iter(whole.iter().map(|it| packed(it)).chain(last)).into_flattened()
}

fn unpack<const WIDTH: usize>(bytes: &[u8]) -> Vec<u16> {
    let unpacked = |packed: &[u8; WIDTH]| -> [u16; 8] {
        let mut whole = [0; 16];
        whole[..WIDTH].copy_from_slice(packed);
        let bits = u128::from_le_bytes(whole);
        std::array::from_fn(|nth| (bits >> (nth * WIDTH)) as u16 & ((1 << WIDTH) - 1))
    };
    Vec::from_iter(bytes.as_chunks().0.iter().map(unpacked)).into_flattened()
}

impl Ring for Octets {
    type Element = u8;

    fn is_binary(self) -> bool {
        true
    }

    fn add(self, sum: &mut [u8], more: &[u8]) {
        (sum.iter_mut().zip(more)).for_each(|(sum, more)| *sum ^= more);
    }

    fn subtract(self, rest: &mut [u8], less: &[u8]) {
        self.add(rest, less);
    }

    fn random(self, from: &mut Stream<impl StreamCipher>, count: usize) -> Vec<u8> {
        from.bytes(count)
    }

    fn encode(self, elements: &[u8]) -> Vec<u8> {
        elements.to_vec()
    }

    fn decode(self, bytes: &[u8], count: usize) -> Option<Vec<u8>> {
        (bytes.len() == count).then(|| bytes.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::stream;

    #[test]
    fn residues_of_every_width_are_spread_evenly_and_survive_encoding() {
        for modulus in (1..=15).flat_map(|width| [1 << width, (1 << (width - 1)) + 1]) {
            let (ring, count) = (Residues(modulus), 4003);
            let drawn = ring.random(&mut stream(&[7; 16], modulus.into()), count);
            assert!(drawn.iter().all(|it| *it < modulus));
            let low = drawn.iter().filter(|it| **it < modulus / 2).count();
            assert!(low.abs_diff(count * usize::from(modulus / 2) / usize::from(modulus)) < 130);
            let bytes = ring.encode(&drawn);
            assert_eq!(ring.decode(&bytes[1..], count), None);
            assert_eq!(ring.decode(&bytes, count), Some(drawn));
        }
    }
}
