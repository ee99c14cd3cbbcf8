//! The nonces in the salts of a run's later columns.
//!
//! Two columns that follow the same one under the same nonce have the same bytes, and so are known for real.
//! A process that is resumed from a snapshot cannot know which nonces its other life took, and sixteen random
//! bits would sometimes agree. So each moment has its own nonce, by a secret permutation of the clock.

use ed25519_dalek::SigningKey;

use crate::stream::column::{Digest, Nonce};
use crate::symmetric::hash;

const MOMENT_MS: u64 = 64;
/// A batch that has used so many begins again, long before it could run out.
const MOST: usize = 4096;
/// Half the time after which moments share a nonce: 35 minutes.
const DISTINCT_MS: u64 = MOMENT_MS << 15;
const FEISTEL_ROUNDS: u8 = 8;

/// Those that one batch has had.
#[derive(Default)]
pub(super) struct Nonces(Vec<Nonce>);

impl Nonces {
    /// A new one, for a column that follows `previous`.
    pub fn draw(&mut self, device: &SigningKey, previous: &Digest, now_ms: u64) -> Nonce {
        let key: [u8; 16] = hash("nonce key", &[device.as_bytes(), previous]);
        let step = |[left, right]: Nonce, round| {
            let [mask] = hash("nonce step", &[&key, &[round, right]]);
            [right, left ^ mask]
        };
        let permuted = |moment| (0..FEISTEL_ROUNDS).fold((moment as u16).to_be_bytes(), step);
        let fresh = (now_ms / MOMENT_MS..)
            .map(permuted)
            .find(|it| !self.0.contains(it));
        *self.0.push_mut(fresh.expect("a batch uses few of them"))
    }

    pub fn are_spent(&self) -> bool {
        self.0.len() >= MOST
    }

    /// Whether two lives that part for so long take different ones.
    pub fn outlast(jump_ms: u64) -> bool {
        jump_ms < DISTINCT_MS
    }
}
