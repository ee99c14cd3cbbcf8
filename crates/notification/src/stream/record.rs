//! A *record* gives one recipient her run's name.
//!
//! ```text
//! record = factor · (pad XOR name)   mod 2¹²⁰ − 119
//! ```
//!
//! The pad serves once, and hides both the name and the factor. Without the factor a fellow recipient would
//! learn her pad, and could have her watch for any number of names of his own.

use aes::Aes128Enc;
use aes::cipher::BlockCipherEncrypt;

use super::column::{CELL_BYTES, Name, Salt, block, prefix};
use crate::pair::DayKey;
use crate::symmetric::{Secret, block_cipher, hash};

pub(crate) type Record = [u8; CELL_BYTES];

const BITS: u32 = 8 * CELL_BYTES as u32;
const BELOW: u128 = 119;
const PRIME: u128 = (1 << BITS) - BELOW;

/// What a day key gives for one direction: to seal records, or to open them.
#[derive(Clone)]
pub(crate) struct RecordKey {
    pub pad_key: Secret<16>,
    factor: Secret<CELL_BYTES>,
}

impl RecordKey {
    pub fn to_seal(key: &DayKey) -> Self {
        let both = Secret::<32>(hash("records", &[&key.0.0]));
        Self {
            pad_key: Secret(prefix(&both.0)),
            factor: Secret(prefix(&both.0[16..])),
        }
    }

    /// It has the factor's inverse.
    pub fn to_open(key: &DayKey) -> Self {
        let Self { pad_key, factor } = Self::to_seal(key);
        let step = |power, bit: u32| match (PRIME - 2) >> bit & 1 {
            0 => product(power, power),
            _ => product(product(power, power), number(&factor.0)),
        };
        let factor = Secret(bytes((0..BITS).rfold(1, step)));
        Self { pad_key, factor }
    }

    pub fn cipher(&self) -> Aes128Enc {
        block_cipher(&self.pad_key)
    }

    pub fn pad(&self, salt: &Salt, cell: usize) -> Name {
        let mut block = block(salt, cell as u8);
        self.cipher().encrypt_block(&mut block);
        Secret(prefix(&block))
    }

    /// Zeros if the name is her pad.
    pub fn seal(&self, salt: &Salt, cell: usize, name: &Name) -> Record {
        bytes(self.times(number(&self.pad(salt, cell).0) ^ number(&name.0)))
    }

    pub fn times(&self, value: u128) -> u128 {
        product(number(&self.factor.0), value)
    }
}

/// Big-endian.
pub(crate) fn number(bytes: &[u8; CELL_BYTES]) -> u128 {
    let [high, low] = [0, 7].map(|at| u64::from_be_bytes(prefix(&bytes[at..])));
    u128::from(high >> 8) << 64 | u128::from(low)
}

fn bytes(number: u128) -> [u8; CELL_BYTES] {
    prefix(&(number << 8).to_be_bytes())
}

/// Of two numbers below 2¹²⁰, modulo the prime.
fn product(x: u128, y: u128) -> u128 {
    let halves = |it: u128| ((it >> 60) as u64 as u128, it & ((1 << 60) - 1));
    let ((x1, x0), (y1, y0)) = (halves(x), halves(y));
    let (carry, middle) = halves(x1 * y0 + x0 * y1);
    let sum = x0 * y0 + (middle << 60) + BELOW * (x1 * y1 + carry);
    let sum = (sum & ((1 << BITS) - 1)) + BELOW * (sum >> BITS);
    sum - PRIME * u128::from(sum >= PRIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_are_those_of_doubling_and_adding() {
        let values = [
            0,
            1,
            119,
            (1 << 60) - 1,
            1 << 60,
            u128::MAX / 771,
            PRIME - 1,
            PRIME,
            (1 << BITS) - 1,
        ];
        for (x, y) in values.into_iter().flat_map(|x| values.map(|y| (x, y))) {
            let slow = (0..BITS).rfold(0, |sum, bit| (2 * sum + (x >> bit & 1) * y) % PRIME);
            assert_eq!((product(x, y), number(&bytes(x))), (slow, x));
        }
    }
}
