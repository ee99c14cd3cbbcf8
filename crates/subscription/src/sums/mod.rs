//! The three inner loops of a replica's answers, each in the fastest form that the processor has.
//!
//! No form branches on a share, or finds an address by one. journal/sums.md has the roofline.

mod masked;
#[cfg(target_arch = "x86_64")]
mod x86;

use ctr::cipher::{KeyIvInit, StreamCipher};

use crate::field;

/// The subsets of rows that are added up in one pass.
pub(crate) const BATCH: usize = 32;

/// For every eight rows, each subset's bits, from the least significant.
type Subsets = [[u8; BATCH]];
/// An element of the field, little-endian.
type Element = [u8; 8];

/// A page's rows, laid out for adding up.
pub(crate) enum Rows {
    Masked(masked::Rows),
    #[cfg(target_arch = "x86_64")]
    Matrices(x86::Matrices),
}

impl Rows {
    pub fn new(rows: &[u8], row_bytes: usize) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(matrices) = x86::Matrices::new(rows, row_bytes) {
            return Self::Matrices(matrices);
        }
        Self::Masked(masked::Rows::new(rows, row_bytes))
    }

    /// The length of a row with its padding.
    pub fn sum_bytes(&self) -> usize {
        match self {
            Self::Masked(rows) => rows.sum_bytes(),
            #[cfg(target_arch = "x86_64")]
            Self::Matrices(rows) => rows.sum_bytes(),
        }
    }

    /// Writes the XOR of each subset's rows, for as many subsets as `sums` has room for.
    pub fn add_up(&self, subsets: &Subsets, sums: &mut [u8]) {
        match self {
            Self::Masked(rows) => rows.add_up(subsets, sums),
            #[cfg(target_arch = "x86_64")]
            Self::Matrices(rows) => rows.add_up(subsets, sums),
        }
    }
}

/// For each half of the hashes, the sum of its products with the weights, not yet reduced.
pub(crate) fn products(weights: &[Element], hashes: &[Vec<Element>; 2]) -> [u128; 2] {
    #[cfg(target_arch = "x86_64")]
    if let Some(sums) = x86::products(weights, [&hashes[0], &hashes[1]]) {
        return sums;
    }
    plain_products(weights, hashes)
}

fn plain_products(weights: &[Element], hashes: &[Vec<Element>; 2]) -> [u128; 2] {
    hashes.each_ref().map(|halves| {
        weights.iter().zip(halves).fold(0, |sum, (weight, half)| {
            sum ^ field::product(u64::from_le_bytes(*weight), u64::from_le_bytes(*half))
        })
    })
}

/// XORs in AES-128 of the blocks 0, 1, 2 and so on, little-endian.
pub(crate) fn add_stream(key: [u8; 16], out: &mut [u8]) {
    #[cfg(target_arch = "x86_64")]
    if x86::add_stream(key, out).is_some() {
        return;
    }
    add_plain_stream(key, out);
}

fn add_plain_stream(key: [u8; 16], out: &mut [u8]) {
    ctr::Ctr32LE::<aes::Aes128Enc>::new(&key.into(), &Default::default()).apply_keystream(out);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::share::xor;

    #[test]
    fn every_form_adds_up_the_chosen_rows() {
        let mut rng = StdRng::seed_from_u64(2);
        for (count, width, sums) in [(1, 129, 2), (8, 256, 32), (9, 1025, 10), (543, 205, 31)] {
            let rows: Vec<u8> = Vec::from_iter((0..count * width).map(|_| rng.random()));
            let subsets: Vec<[u8; BATCH]> =
                Vec::from_iter((0..count).step_by(8).map(|_| rng.random()));
            for form in [
                Rows::new(&rows, width),
                Rows::Masked(masked::Rows::new(&rows, width)),
            ] {
                let mut out = vec![7; sums * form.sum_bytes()];
                form.add_up(&subsets, &mut out);
                for (nth, sum) in out.chunks(form.sum_bytes()).enumerate() {
                    let mut slow = vec![0; width];
                    let chosen =
                        (0..count).filter(|row| subsets[row / 8][nth] >> (row % 8) & 1 == 1);
                    chosen.for_each(|row| xor(&mut slow, &rows[row * width..]));
                    assert_eq!(sum[..width], slow);
                }
            }
        }
    }

    #[test]
    fn every_form_gives_the_same_stream() {
        let mut rng = StdRng::seed_from_u64(4);
        for bytes in [1, 426, 512, 513, 4480] {
            let (key, mut fast, mut plain) = (rng.random(), vec![9; bytes], vec![9; bytes]);
            add_stream(key, &mut fast);
            add_plain_stream(key, &mut plain);
            assert_eq!(fast, plain);
        }
    }

    #[test]
    fn every_form_gives_the_same_products() {
        let mut rng = StdRng::seed_from_u64(3);
        for count in [1, 7, 8, 9, 543] {
            let [weights, hashes @ ..] =
                [(); 3].map(|()| Vec::from_iter((0..count).map(|_| rng.random())));
            assert_eq!(
                products(&weights, &hashes),
                plain_products(&weights, &hashes)
            );
        }
    }
}
