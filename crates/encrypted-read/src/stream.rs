//! Pseudo-random bytes from a hash of public or secret inputs.

use aes::Aes256;
use aes::cipher::{KeyIvInit, StreamCipher};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

pub(crate) struct Stream(ctr::Ctr128BE<Aes256>);

/// Every input but the last must have a fixed length for its purpose.
pub(crate) fn hash(purpose: &str, inputs: &[&[u8]]) -> [u8; 32] {
    let hasher = Sha256::new().chain_update(purpose).chain_update([0]);
    inputs
        .iter()
        .fold(hasher, Digest::chain_update)
        .finalize()
        .into()
}

impl Stream {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        Self(ctr::Ctr128BE::new(key.into(), &Default::default()))
    }

    /// What a channel's row is XORed with. It makes the row uniform, whatever organizers offer, and the
    /// bound on wrong values needs that.
    pub(crate) fn of_row(head: &[u8; 32], channel: u16) -> Self {
        Self::new(&hash(
            "lantern encrypted row",
            &[head, &channel.to_be_bytes()],
        ))
    }

    pub(crate) fn xor(&mut self, bytes: &mut [u8]) {
        self.0.apply_keystream(bytes);
    }

    pub(crate) fn take(&mut self, count: usize) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(vec![0; count]);
        self.xor(&mut bytes);
        bytes
    }
}
