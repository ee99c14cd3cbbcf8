//! What can be read from questions without their secrets (crates/encrypted-read/README.md).

/// The numbers of each channel in a selector, with up to 192 channels.
const EACH: usize = 32;
const BITS: usize = 18;
const MODULUS: u32 = 1 << BITS;
/// What her channel's first number has added.
const MARK: u32 = MODULUS / 16;
/// Noise and rounding stay far below it.
const NOISE: u32 = 16;

#[derive(Clone)]
pub struct Selector(Vec<u32>);

impl Selector {
    /// From the start of one slot's question.
    pub fn of(slot: &[u8], channels: usize) -> Self {
        let bit = |at: usize| u32::from(slot[at / 8] >> (at % 8) & 1);
        let number = |nth: usize| (0..BITS).map(|it| bit(nth * BITS + it) << it).sum();
        Self((0..channels * EACH).map(number).collect())
    }

    /// What no secret hides, and asks for no channel.
    pub fn bare(channels: usize) -> Self {
        Self(vec![0; channels * EACH])
    }

    /// What the same secret would give for another channel.
    pub fn moved(mut self, from: u16, to: u16) -> Self {
        for (channel, added) in [(from, MODULUS - MARK), (to, MARK)] {
            let number = &mut self.0[usize::from(channel) * EACH];
            *number = (*number + added) % MODULUS;
        }
        self
    }

    /// If the two are under one secret, the channels that only one of them asks for.
    pub fn against(&self, other: &Self) -> Option<Vec<usize>> {
        let is_far =
            |nth: &usize| (self.0[*nth] + MODULUS + NOISE - other.0[*nth]) % MODULUS > 2 * NOISE;
        let far = Vec::from_iter((0..self.0.len()).filter(is_far).map(|it| it / EACH));
        (far.len() < self.0.len() / 2).then_some(far)
    }
}
