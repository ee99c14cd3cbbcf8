//! Range-proved shares and exact noise: everything that comes from the `prio` crate.
//!
//! A claim is a Prio3Sum measurement (draft-irtf-cfrg-vdaf). Organizers have different limits, so
//! each has an instance of her own, and the verified shares are added as plain field elements.

use lantern_protocol::Round;
use prio::codec::{Encode, ParameterizedDecode};
use prio::dp::Rational;
use prio::dp::distributions::DiscreteLaplace;
use prio::field::{Field64, FieldElementWithInteger};
use prio::vdaf::prio3::Prio3Sum;
use prio::vdaf::{Aggregator, Client, Vdaf, VerifyTransition};
use rand::CryptoRng;
use rand::distr::Distribution;

use crate::Terms;
use crate::message::Share;

/// One organizer's range proof in one attempt.
pub(crate) struct Range {
    vdaf: Prio3Sum,
    attempt: Round,
    /// Binds a share to its attempt and to the directory, which sets the noise.
    context: Vec<u8>,
}

/// A share that waits for the other relay's half of its check.
pub(crate) struct Held {
    range: Range,
    state: <Prio3Sum as Aggregator<32, 16>>::VerifyState,
    check: <Prio3Sum as Aggregator<32, 16>>::VerifierShare,
}

impl Range {
    pub fn new(terms: &Terms, attempt: Round, lanes: u16) -> Self {
        let version = terms.directory.version.to_be_bytes();
        Self {
            vdaf: Prio3Sum::new_sum(2, terms.share_limit(lanes)).expect("a limit is 1 to 2^51"),
            attempt,
            context: [
                b"lantern claim".as_slice(),
                &version,
                &attempt.0.to_be_bytes(),
            ]
            .concat(),
        }
    }

    /// One share for each seat. `units` must be within the organizer's limit.
    pub fn split(&self, units: u64, rng: &mut impl CryptoRng) -> [Share; 2] {
        let mut nonce = [0; 16];
        rng.fill_bytes(&mut nonce);
        let (_, inputs) = (self.vdaf.shard(&self.context, &units, &nonce)).expect("within range");
        [0, 1].map(|seat| Share {
            attempt: self.attempt,
            nonce,
            input: encoded(&inputs[seat]),
        })
    }

    /// `None` if the share is malformed.
    pub fn hold(self, key: &[u8; 32], seat: usize, share: &Share) -> Option<Held> {
        let vdaf = &self.vdaf;
        let public = <Prio3Sum as Vdaf>::PublicShare::get_decoded_with_param(vdaf, &[]).ok()?;
        let input =
            ParameterizedDecode::get_decoded_with_param(&(vdaf, seat), &share.input).ok()?;
        let (state, check) = vdaf
            .verify_init(key, &self.context, seat, &(), &share.nonce, &public, &input)
            .ok()?;
        Some(Held {
            range: self,
            state,
            check,
        })
    }
}

impl Held {
    pub fn check(&self) -> Vec<u8> {
        encoded(&self.check)
    }

    /// This relay's share of the claim, if the proof holds. Without joint randomness the halves
    /// are only added, so both seats reach the same verdict whatever their order.
    pub fn verify(self, their_check: &[u8]) -> Option<Field64> {
        let Range { vdaf, context, .. } = &self.range;
        let theirs = ParameterizedDecode::get_decoded_with_param(&self.state, their_check).ok()?;
        let verdict = vdaf.verifier_shares_to_message(context, &(), [self.check, theirs]);
        match vdaf.verify_next(context, self.state, verdict.ok()?).ok()? {
            VerifyTransition::Finish(output) => output.as_ref().first().copied(),
            VerifyTransition::Continue(..) => None,
        }
    }
}

/// An exact discrete Laplace sample (Canonne, Kamath and Steinke, 2020), for one sum. It cannot be
/// copied, printed or stored.
pub struct Noise {
    pub(crate) scale: NoiseScale,
    pub(crate) units: i64,
}

/// Only [`crate::Counter::wanted_noise`] makes one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NoiseScale(pub(crate) u64);

impl NoiseScale {
    /// The time that this takes depends on the result, so run it where nothing waits for it.
    pub fn draw(self, rng: &mut impl CryptoRng) -> Noise {
        let scale = Rational::from_unsigned(self.0, 1).expect("the denominator is one");
        let sample = (DiscreteLaplace::new(scale).expect("a scale is rounded up")).sample(rng);
        let units = i64::try_from(sample).expect("a scale is at most 2^31");
        Noise { scale: self, units }
    }
}

pub fn to_field(value: i64) -> Field64 {
    let size = Field64::from(value.unsigned_abs());
    if value < 0 { -size } else { size }
}

/// Reads the upper half of the field as negative.
pub fn from_field(value: Field64) -> i64 {
    match u64::from(value) {
        low if low <= Field64::modulus() / 2 => low as i64,
        _ => -(u64::from(-value) as i64),
    }
}

fn encoded(value: &impl Encode) -> Vec<u8> {
    value.get_encoded().expect("field elements always encode")
}
