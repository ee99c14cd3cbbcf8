//! Invitations, and the codes that come back.

use ed25519_dalek::SigningKey;
use lantern_notification::{InvitationSecret, Leave, Notice, Pair, Reply};
use lantern_protocol::fresh;
use lantern_protocol::{OrganizerId, PublicKey};
use roaring::RoaringBitmap;

use super::cut_offs::LeaveCheck;
use super::edit::Edit;
use super::floors::Floors;
use super::index::Roster;
use super::person::{Enrolment, Invited, LeftBehind, Named, Person, ReplyOutcome};
use super::rows::{self, Entry};
use crate::error::{Error, Result};
use crate::store::Store;

/// What an invitation says of its maker.
pub struct Inviter {
    pub organizer: OrganizerId,
    pub federation: [u8; 32],
    pub device: PublicKey,
    pub now_ms: u64,
}

/// What a code did, before the roster can say who shares the phones.
pub enum Taken {
    Enrolled(Joined),
    Other(ReplyOutcome),
}

pub struct Joined {
    pub number: u32,
    pub named: Named,
    pub phone: [u8; 32],
    pub old_phone: Option<[u8; 32]>,
    pub is_repeat: bool,
}

impl Edit<'_> {
    /// For a program that plays both sides, so no phone is told.
    pub fn enrol(
        &mut self,
        enrolment: Enrolment,
        device: &SigningKey,
        floors: &Floors,
    ) -> Result<()> {
        let Enrolment { id, mut pair } = enrolment;
        let bound = pair.bind_as_organizer(device);
        bound.map_err(|error| Error::Invalid(format!("{id:?}: {error}")))?;
        floors.apply_to_new(self.roster.bucket_of(&pair), &mut pair);
        let (number, _) = self.find_or_add(&Person::with_id(id))?;
        self.check_willing(number)?;
        self.record(number)?.follows = false;
        if self.record(number)?.pair.replace(pair).is_some() {
            self.changes.lost_phone.insert(number);
        }
        self.changes.gained_phone.insert(number);
        self.leave_checks.insert(number, None);
        Ok(())
    }

    /// Her number, if she may be invited.
    pub fn invitee(&mut self, id: &str) -> Result<u32> {
        let number = self.number(id)?;
        self.check_willing(number).map(|()| number)
    }

    /// An invitation that is still unanswered is given again, unless `renew` withdraws it.
    pub fn invite(&mut self, id: String, renew: bool, by: &Inviter) -> Result<Invited> {
        let number = self.invitee(&id)?;
        if renew {
            self.withdraw(number)?;
        }
        if self.record(number)?.invitation.is_none() {
            self.cut_offs()?.handle_new_invitation(number);
        }
        let rng = &mut fresh::rng();
        let fresh = || InvitationSecret::generate(by.organizer, by.federation, by.now_ms, rng);
        let person = self.roster.uid(number).for_phones(self.store);
        let record = self.record(number)?;
        let invitation = record
            .invitation
            .get_or_insert_with(fresh)
            .invitation()
            .for_person(person)
            .with_device(by.device);
        let (invitation, Named { id, name }) = (invitation.to_string(), record.person.named());
        let shares_phone_with = match record.pair.as_ref().map(|pair| *pair.member()) {
            Some(member) => self.roster.others_on(self.store, &member, number)?,
            None => Vec::new(),
        };
        let record = self.record(number)?.clone();
        Ok(Invited {
            uid: self.roster.uid(number).to_string(),
            version: self.roster.version(self.store, number, &record),
            id,
            name,
            invitation,
            shares_phone_with,
        })
    }

    fn check_willing(&mut self, number: u32) -> Result<()> {
        match self.record(number)? {
            record if record.opted_out => Err(Error::Invalid(format!(
                "{:?} has opted out; opt them back in only if they ask",
                record.person.id
            ))),
            _ => Ok(()),
        }
    }

    /// A new pair keeps no key from below `floors`.
    pub(super) fn take_reply(
        &mut self,
        reply: &Reply,
        device: &SigningKey,
        floors: &Floors,
    ) -> Result<Taken> {
        let Some(number) = self.roster.invitee(reply.invitation_id()) else {
            let people = self.on_phone(reply.member())?;
            return self.repeat(reply, &people);
        };
        let Some(secret) = &self.record(number)?.invitation else {
            return self.repeat(reply, &[number]);
        };
        let (mut pair, follows) = match secret.accept_any(reply, device) {
            Ok(accepted) => accepted,
            Err(error) => return Ok(rejected(error)),
        };
        if self.cut_offs()?.bars(number, reply.member()) {
            return Ok(rejected(
                "that phone was cut off after it was invited; if it is in safe hands, withdraw and replace the invitation",
            ));
        }
        if self.record(number)?.opted_out {
            if !self.has_left(number, reply.member())? {
                return Ok(rejected(
                    "its owner has left on another phone; opt them back in only if they ask, and enter it again",
                ));
            }
            self.opt_out(number, false)?;
        }
        floors.apply_to_new(self.roster.bucket_of(&pair), &mut pair);
        self.leave_checks.insert(number, None);
        // The old pair is told even on the same phone, which may no longer hold the new one.
        let notice = match self.record(number)?.is_on(reply.member()) {
            true => Notice::Renewed,
            false => Notice::Replaced,
        };
        let old = self.retire_phone(number, notice)?;
        self.tell(number)?;
        self.changes.gained_phone.insert(number);
        let record = self.record(number)?;
        (record.pair, record.invitation, record.follows) = (Some(pair), None, follows);
        (record.answered, record.reply) = (Some(reply.invitation_id()), Some(reply.id()));
        Ok(Taken::Enrolled(Joined {
            number,
            named: record.person.named(),
            phone: *reply.member(),
            old_phone: old.map(|pair| *pair.member()),
            is_repeat: false,
        }))
    }

    /// For a reply whose invitation is gone: whether it is what enrolled one of `people`.
    fn repeat(&mut self, reply: &Reply, people: &[u32]) -> Result<Taken> {
        for &number in people {
            let record = self.record(number)?;
            let is_hers = record.answered.is_none_or(|id| id == reply.invitation_id());
            if is_hers && record.is_on(reply.member()) {
                if record.took_other_than(reply) {
                    return Ok(rejected(
                        "that phone has used this invitation with another code, and may have left since; unless it says that it is enrolled, hand over a new invitation",
                    ));
                }
                return Ok(Taken::Enrolled(Joined {
                    number,
                    named: record.person.named(),
                    phone: *reply.member(),
                    old_phone: None,
                    is_repeat: true,
                }));
            }
        }
        Ok(rejected(
            "its invitation was already used, was withdrawn or is another organizer's",
        ))
    }

    /// Those whose enrolment the code ends, each with her phone.
    pub(super) fn leavers(&mut self, leave: &Leave) -> Result<Vec<(u32, [u8; 32])>> {
        let (phone, mut leavers) = (leave.phone(), Vec::new());
        let ended = |number, pair: &Pair| leave.verify(pair).map(|()| (number, *pair.member()));
        let before = RoaringBitmap::from_iter(self.roster.candidates(&phone));
        for number in before | &self.changes.gained_phone {
            if let Entry::Present(record) = self.entry(number)? {
                let pair = record
                    .pair
                    .iter()
                    .find(|it| it.member().starts_with(&phone));
                leavers.extend(pair.and_then(|it| ended(number, it).ok()));
            }
        }
        for number in self.roster.leave_checks.candidates(phone) {
            let is_kept =
                !self.leave_checks.contains_key(&number) && self.roster.id(number).is_some();
            let check: Option<LeaveCheck> = self.store.sound(number)?;
            leavers.extend(
                check
                    .filter(|_| is_kept)
                    .and_then(|it| ended(number, &it.0).ok()),
            );
        }
        Ok(leavers)
    }
}

impl Taken {
    /// Call it once the edit is committed.
    pub fn outcome(self, roster: &Roster, store: &Store) -> Result<ReplyOutcome> {
        let it = match self {
            Self::Other(outcome) => return Ok(outcome),
            Self::Enrolled(it) => it,
        };
        let (number, Named { id, name }, phone) = (it.number, it.named, it.phone);
        let shares_phone_with = roster.others_on(store, &phone, number)?;
        let left_behind = |(number, named): (u32, Named)| {
            Ok(LeftBehind {
                uid: roster.uid(number).to_string(),
                phone_version: Roster::phone_version(store, number, &rows::record(store, number)?),
                named,
            })
        };
        Ok(match it.old_phone {
            None if it.is_repeat => ReplyOutcome::AlreadyEnrolled {
                id,
                name,
                shares_phone_with,
            },
            None => ReplyOutcome::Enrolled {
                id,
                name,
                shares_phone_with,
            },
            Some(old) => ReplyOutcome::Replaced {
                id,
                name,
                shares_phone_with,
                left_on_old_phone: match old == phone {
                    true => Vec::new(),
                    false => (roster
                        .first_on(store, &old, number, usize::MAX)?
                        .into_iter())
                    .filter_map(|it| Some((roster.number(&it.id).ok()?, it)))
                    .map(left_behind)
                    .collect::<Result<_>>()?,
                },
            },
        })
    }
}

pub fn rejected(reason: impl ToString) -> Taken {
    Taken::Other(ReplyOutcome::Rejected {
        reason: reason.to_string(),
    })
}
