//! Reply codes and leave codes, sealed for a relay's drop.
//!
//! A sealed reply is a fresh X25519 key, the code under a stream cipher, and a tag. None of the three
//! shows whose key it is for, or which kind of code it holds.

use ed25519_dalek::{SigningKey, VerifyingKey};
use lantern_protocol::PublicKey;
use lantern_protocol::reply_drop::{SEALED_BYTES, Sealed};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::member::{agree, public_key};
use crate::symmetric::{Secret, hash, mask};
use crate::{Code, Error, Leave, Reply};

const TAG_BYTES: usize = 16;
const PLAIN_BYTES: usize = SEALED_BYTES - 32 - TAG_BYTES;

/// A code that goes from a member to her organizer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberCode {
    Reply(Reply),
    Leave(Leave),
}

/// Opens what was sealed to one device of an organizer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyKey(Secret<32>);

impl MemberCode {
    pub fn seal(&self, device: &PublicKey, rng: &mut impl CryptoRng) -> Result<Sealed, Error> {
        self.seal_with(device, &Secret::generate(rng))
    }

    fn seal_with(&self, device: &PublicKey, one_time: &Secret<32>) -> Result<Sealed, Error> {
        let device = VerifyingKey::from_bytes(&device.0).or(Err(Error::WeakKey))?;
        let (public, shared) = (
            public_key(one_time),
            agree(one_time, &device.to_montgomery().0)?,
        );
        let mut text = [0; PLAIN_BYTES];
        postcard::to_slice(self, &mut text).expect("either code fits");
        apply_stream(&shared, &public, &mut text);
        let sealed = [&public[..], &text, &tag(&shared, &public, &text).0].concat();
        Ok(sealed.try_into().expect("the parts add up"))
    }
}

impl From<MemberCode> for Code {
    fn from(code: MemberCode) -> Self {
        match code {
            MemberCode::Reply(reply) => Self::Reply(reply),
            MemberCode::Leave(leave) => Self::Leave(leave),
        }
    }
}

impl ReplyKey {
    pub fn of(device: &SigningKey) -> Self {
        Self(Secret(device.to_scalar_bytes()))
    }

    pub fn open(&self, sealed: &Sealed) -> Option<MemberCode> {
        let (public, rest) = sealed.split_first_chunk()?;
        let (shared, mut text) = (
            agree(&self.0, public).ok()?,
            *rest.first_chunk::<PLAIN_BYTES>()?,
        );
        (tag(&shared, public, &text) == Secret(*rest.last_chunk()?)).then_some(())?;
        apply_stream(&shared, public, &mut text);
        postcard::from_bytes(&text).ok()
    }
}

fn apply_stream(shared: &Secret<32>, public: &[u8; 32], text: &mut [u8]) {
    mask(
        &Secret(hash("drop key", &[&shared.0, public])),
        &[0; 8],
        text,
    );
}

fn tag(shared: &Secret<32>, public: &[u8; 32], text: &[u8]) -> Secret<TAG_BYTES> {
    Secret(hash("drop tag", &[&shared.0, public, text]))
}

#[cfg(test)]
mod tests {
    use lantern_protocol::OrganizerId;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use serde_json::{Value, json};

    use super::*;
    use crate::{Invitation, InvitationSecret, MemberKey, PersonId};

    fn device(seed: u8) -> (PublicKey, ReplyKey) {
        let key = SigningKey::from_bytes(&[seed; 32]);
        (
            PublicKey(key.verifying_key().to_bytes()),
            ReplyKey::of(&key),
        )
    }

    fn enrolment() -> (Invitation, [MemberCode; 2]) {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let secret =
            InvitationSecret::generate(OrganizerId(u32::MAX), [1; 32], 1_800_000_000_000, rng);
        let slip = (secret.invitation().for_person(PersonId([2; 8]))).with_device(device(3).0);
        let (member, key) = (
            MemberKey::generate(rng),
            VerifyingKey::from_bytes(&device(3).0.0),
        );
        let (pair, reply) = slip.accept(&member, &key.unwrap(), rng).unwrap();
        let leave = MemberCode::Leave(Leave::new(&member, &pair));
        (slip, [MemberCode::Reply(reply), leave])
    }

    #[test]
    fn only_her_key_opens_a_sealed_code_and_no_changed_one_opens() {
        let (rng, (hers, key)) = (&mut ChaCha8Rng::seed_from_u64(2), device(3));
        for code in enrolment().1 {
            let [sealed, again] = [(); 2].map(|()| code.seal(&hers, rng).unwrap());
            assert!(sealed.chunks(4).zip(again.chunks(4)).all(|(a, b)| a != b));
            assert_eq!(
                (key.open(&sealed), device(4).1.open(&sealed)),
                (Some(code), None)
            );
            for index in 0..SEALED_BYTES {
                let mut changed = sealed;
                changed[index] ^= 0x80;
                assert_eq!(key.open(&changed), None);
            }
        }
    }

    #[test]
    fn the_vectors_are_what_this_release_makes() {
        let (slip, codes) = enrolment();
        assert_eq!(slip.to_string().parse(), Ok(slip.clone()));
        let vector = |code: MemberCode| {
            let sealed = code.seal_with(&device(3).0, &Secret([5; 32])).unwrap();
            json!({ "code": Code::from(code).to_string(), "sealed": hex::encode(sealed) })
        };
        let made = json!({
            "invitation": slip.to_string(),
            "device": hex::encode(device(3).0.0),
            "one_time_secret": hex::encode([5; 32]),
            "codes": codes.map(vector),
        });
        let kept: Value = serde_json::from_str(include_str!("../vectors-drop.json")).unwrap();
        assert!(made == kept, "vectors-drop.json should be: {made}");
    }
}
