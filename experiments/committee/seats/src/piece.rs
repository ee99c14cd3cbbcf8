//! Share 0 of an agent's columns as three pieces, one for each helper: its two halves, and their XOR.
//!
//! Any two give the whole, so no one helper can drop her, and she uploads one and a half copies.
//! Nobody checks that the three agree. The seats settle which two they use, and any bytes are columns.

use bytes::Bytes;
use lantern_protocol::Hash;
use lantern_protocol::committee::{HELPERS, SEATS};

use crate::ring::{Octets, Ring};

/// The helper whose pieces are used only where another helper has none.
pub(crate) const SPARE: usize = HELPERS;

pub(crate) fn bytes(whole_bytes: usize) -> usize {
    whole_bytes.div_ceil(2)
}

pub(crate) fn hash(piece: &[u8]) -> Hash {
    Hash::of(&[b"lantern piece\0", piece])
}

pub(crate) fn other_helpers(helper: usize) -> impl Iterator<Item = usize> {
    (1..SEATS).filter(move |other| *other != helper)
}

pub(crate) fn cut(mut whole: Vec<u8>) -> [Bytes; HELPERS] {
    let half = bytes(whole.len());
    whole.resize(2 * half, 0);
    let second = whole.split_off(half);
    let both = Octets.sum(&whole, &second);
    [whole, second, both].map(Bytes::from)
}

/// From the pieces of the helpers other than `unused`, in order.
pub(crate) fn join(unused: usize, [one, other]: [&[u8]; 2], whole_bytes: usize) -> Vec<u8> {
    let mut whole = match unused {
        1 => [&Octets.sum(one, other), one].concat(),
        2 => [one, &Octets.sum(one, other)].concat(),
        _ => [one, other].concat(),
    };
    whole.truncate(whole_bytes);
    whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_pieces_give_the_whole() {
        for length in 0..8 {
            let whole = Vec::from_iter(1..=length);
            let [a, b, c] = &cut(whole.clone());
            for (unused, [one, other]) in [(1, [b, c]), (2, [a, c]), (3, [a, b])] {
                assert_eq!(join(unused, [one, other], length.into()), whole);
            }
        }
    }
}
