//! Enrolment: two short codes that leave both sides with one [`Pair`].
//!
//! Each side contributes a one-time X25519 key and then erases it, so neither the codes nor any
//! long-term key gives the chain back. Whoever sees an invitation before it is answered can answer
//! it in the member's place, which is why it works once.

use std::fmt;

use ed25519_dalek::{SigningKey, VerifyingKey};
use lantern_protocol::{OrganizerId, PublicKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::code_body::body;
use crate::member::{agree, public_key};
use crate::pair::Day;
use crate::symmetric::{Secret, hash};
use crate::{Error, MemberKey, Pair, PersonId};

/// What an organizer hands to one member.
///
/// Its serialized fields are the *terms*, which the handshake hashes and the organizer stores. The
/// rest is only in its code, so an invitation that is printed again with more is still the same one.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    federation: [u8; 32],
    organizer: OrganizerId,
    day: Day,
    one_time: [u8; 32],
    #[serde(skip)]
    person: Option<PersonId>,
    #[serde(skip)]
    device: Option<PublicKey>,
    /// In no code: whoever answers sets it.
    #[serde(skip)]
    is_followers: bool,
}

/// What the organizer keeps until the reply comes. Deleting it then makes the invitation
/// single-use and the pair forward-secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitationSecret {
    invitation: Invitation,
    one_time: Secret<32>,
}

/// What the member hands back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    invitation_id: [u8; 8],
    member: [u8; 32],
    one_time: [u8; 32],
    confirmation: Secret<16>,
}

impl InvitationSecret {
    /// `federation` is the key that signs the directory.
    pub fn generate(
        organizer: OrganizerId,
        federation: [u8; 32],
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let one_time = Secret::generate(rng);
        let invitation = Invitation {
            federation,
            organizer,
            day: Day::of_enrolment(now_ms),
            one_time: public_key(&one_time),
            person: None,
            device: None,
            is_followers: false,
        };
        Self {
            invitation,
            one_time,
        }
    }

    /// Equals [`Reply::invitation_id`] of the reply to this invitation.
    pub fn id(&self) -> u64 {
        u64::from_be_bytes(self.invitation.id())
    }

    pub fn invitation(&self) -> &Invitation {
        &self.invitation
    }

    pub fn accept(&self, reply: &Reply, device: &SigningKey) -> Result<Pair, Error> {
        self.accept_any(reply, device).map(|(pair, _)| pair)
    }

    /// Also says whether the reply is [a follower's](Invitation::as_follower).
    pub fn accept_any(&self, reply: &Reply, device: &SigningKey) -> Result<(Pair, bool), Error> {
        let shared = [
            agree(&self.one_time, &reply.one_time)?,
            agree(&self.one_time, &reply.member)?,
        ];
        for invitation in [self.invitation.clone(), self.invitation.as_follower()] {
            let (mut pair, expected) = invitation.enrol(reply.member, reply.one_time, &shared);
            if expected == *reply {
                pair.bind_as_organizer(device)?;
                return Ok((pair, invitation.is_followers));
            }
        }
        Err(Error::WrongReply)
    }
}

impl Invitation {
    /// The same invitation, saying whom it is for.
    pub fn for_person(&self, person: PersonId) -> Self {
        let person = Some(person);
        Self { person, ..*self }
    }

    /// `None` if a release before 0.6.0 printed it. Only a notice vouches for it.
    pub fn person(&self) -> Option<PersonId> {
        self.person
    }

    /// The same invitation for a person, with the key to which her reply is to be sealed.
    pub fn with_device(&self, device: PublicKey) -> Self {
        let device = Some(device);
        Self { device, ..*self }
    }

    /// The key of the device that printed it, which may be newer than a phone's directory.
    pub fn device(&self) -> Option<PublicKey> {
        self.device
    }

    /// The same invitation, whose reply will tell the organizer that it is from an agent which passes her alerts on.
    /// She then sends it her marked alerts as such, in all their languages.
    pub fn as_follower(&self) -> Self {
        Self {
            is_followers: true,
            ..*self
        }
    }

    /// The terms alone, which are the same in every printing.
    pub fn terms(&self) -> Self {
        let (person, device) = (None, None);
        Self {
            person,
            device,
            ..*self
        }
    }

    pub fn organizer(&self) -> OrganizerId {
        self.organizer
    }

    /// The key that must have signed the directory in which the member looks the organizer up.
    pub fn federation(&self) -> [u8; 32] {
        self.federation
    }

    /// Answers the invitation. `device` is the organizer's key in the directory.
    pub fn accept(
        &self,
        member: &MemberKey,
        device: &VerifyingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<(Pair, Reply), Error> {
        let one_time = Secret::generate(rng);
        let shared = [
            agree(&one_time, &self.one_time)?,
            agree(&member.secret, &self.one_time)?,
        ];
        let (mut pair, reply) = self.enrol(member.public(), public_key(&one_time), &shared);
        pair.bind_as_member(member, device)?;
        Ok((pair, reply))
    }

    fn id(&self) -> [u8; 8] {
        hash("invitation id", &[&self.one_time])
    }

    /// The part of the handshake that both sides compute alike.
    fn enrol(
        &self,
        member: [u8; 32],
        one_time: [u8; 32],
        shared: &[Secret<32>; 2],
    ) -> (Pair, Reply) {
        let [first, second] = shared;
        let root: Secret<32> = Secret(hash(
            "enrol",
            &[&first.0, &second.0, &member, &one_time, &body(self)],
        ));
        let label = match self.is_followers {
            true => "confirm follower",
            false => "confirm",
        };
        let reply = Reply {
            invitation_id: self.id(),
            member,
            one_time,
            confirmation: Secret(hash(label, &[&root.0])),
        };
        let chain = Secret(hash("chain", &[&root.0]));
        (Pair::new(member, self.day, chain), reply)
    }
}

impl Reply {
    /// The member's public key.
    pub fn member(&self) -> &[u8; 32] {
        &self.member
    }

    /// Tells it from another reply of the same phone to the same invitation.
    pub fn id(&self) -> [u8; 8] {
        hash("reply id", &[&self.one_time])
    }

    pub fn invitation_id(&self) -> u64 {
        u64::from_be_bytes(self.invitation_id)
    }
}

/// Leaves out the one-time key, which is all that it takes to answer.
impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Invitation from {:?}", self.organizer)
    }
}
