//! Codes that come by hand or from the drop, in any order and any number of times.
//!
//! Whoever has seen a slip can answer it from afar. So the drop only ever gives a phone to someone who
//! has none, on a slip that no other phone has answered and nothing has put in doubt. Any other answer
//! is held for the organizer.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{Code, Leave, MemberCode, Reply};
use roaring::RoaringBitmap;

use super::code_log::{CodeLog, Happened, Line};
use super::cut_offs::{ANY_PHONE, CutOffs};
use super::early_leaves::tag;
use super::edit::Edit;
use super::enrolment::{Taken, rejected};
use super::floors::Floors;
use super::held_replies::{HeldReplies, phone_tag};
use super::person::{Named, ReplyOutcome};
use super::rows::Entry;
use crate::error::Result;
use crate::store::Store;

/// What taking a code needs besides the roster.
pub struct Desk {
    pub device: Arc<SigningKey>,
    pub floors: Floors,
    pub now_ms: u64,
}

/// As [`Edit::doubt_slips`], before the roster is loaded.
pub fn doubt_stored_slips(store: &Store) -> Result<()> {
    let mut invited = RoaringBitmap::new();
    store.each(|number, entry| {
        if matches!(entry, Entry::Present(it) if it.invitation.is_some()) {
            invited.insert(number);
        }
    })?;
    let mut cut_offs: CutOffs = store.sound_or_default(0)?;
    cut_offs.add(&[ANY_PHONE], invited);
    store.put(0, &cut_offs)
}

impl Edit<'_> {
    /// From now on, a posted answer to any slip that is out waits for the organizer.
    pub fn doubt_slips(&mut self) -> Result<()> {
        let invited = self.roster.invited();
        self.cut_offs().map(|it| it.add(&[ANY_PHONE], invited))
    }

    /// A code that is entered by hand has the same outcome whether or not the drop was quicker.
    /// But a reply whose phone has since left says that she is opted out.
    pub fn take_code(&mut self, code: &Code, desk: &Desk) -> Result<Taken> {
        match code {
            Code::Invitation(_) => Ok(rejected("it is an invitation, and not a phone's reply")),
            Code::Reply(reply) => {
                let mut taken = self.join(reply, desk)?;
                let first = self.enter(MemberCode::Reply(reply.clone()))?.pop();
                if let Some(number) = first
                    && self.has_left(number, reply.member())?
                    && self.record(number)?.opted_out
                {
                    let people = vec![self.record(number)?.person.named()];
                    return Ok(Taken::Other(ReplyOutcome::OptedOut { people }));
                }
                if let Taken::Enrolled(it) = &mut taken {
                    it.is_repeat &= first.is_none();
                }
                Ok(taken)
            }
            Code::Leave(leave) => {
                let mut people = self.leave_or_keep(leave, desk)?;
                let is_repeat = people.is_empty();
                for number in self.enter(MemberCode::Leave(leave.clone()))? {
                    if is_repeat && self.roster.opt_outs.present.contains(number) {
                        people.push(self.record(number)?.person.named());
                    }
                }
                Ok(match people.is_empty() {
                    true => rejected(
                        "it is nobody's present enrolment: it was taken before, its reply code was never entered, or its owner has been removed or has another phone",
                    ),
                    false => Taken::Other(ReplyOutcome::OptedOut { people }),
                })
            }
        }
    }

    pub fn take_posted(&mut self, code: &MemberCode, desk: &Desk) -> Result<()> {
        let tag = tag(self.store, code);
        match code {
            _ if self.code_log()?.line_of(tag).is_some() => {}
            MemberCode::Reply(reply) => self.take_posted_reply(reply, desk)?,
            MemberCode::Leave(leave) => drop(self.leave_or_keep(leave, desk)?),
        }
        Ok(())
    }

    /// Holds a true answer to a slip that is still open. Any other takes its turn.
    pub fn hold_rival(&mut self, reply: &Reply, desk: &Desk) -> Result<()> {
        let Some(number) = self.roster.invitee(reply.invitation_id()) else {
            return Ok(());
        };
        let record = self.record(number)?.clone();
        if (record.invitation.as_ref()).is_some_and(|it| it.accept(reply, &desk.device).is_ok()) {
            self.held(number)?.add(reply, &record);
        }
        Ok(())
    }

    /// Returns whether the reply was held.
    pub fn dismiss(&mut self, reply: &Reply) -> Result<bool> {
        match self.slip_owner(reply) {
            Some(number) => Ok(self.held(number)?.dismiss(reply)),
            None => Ok(false),
        }
    }

    fn take_posted_reply(&mut self, reply: &Reply, desk: &Desk) -> Result<()> {
        let Some(number) = self.slip_owner(reply) else {
            return Ok(());
        };
        if self.held(number)?.was_dismissed(reply) {
            return Ok(());
        }
        let record = self.record(number)?.clone();
        let is_her_phone = record.is_on(reply.member()) || self.has_left(number, reply.member())?;
        match (record.invitation.as_ref()).filter(|it| it.id() == reply.invitation_id()) {
            Some(secret) if secret.accept(reply, &desk.device).is_err() => return Ok(()),
            Some(_) => {
                // What she has been asked about is hers to decide, even once the reason has gone.
                let is_alone = !self.held(number)?.has_answer_like(reply);
                let cut_offs = self.cut_offs()?;
                // No code says whether she answered before or after she left.
                let is_first = is_alone
                    && !record.opted_out
                    && record.pair.is_none()
                    && !cut_offs.bars(number, &ANY_PHONE);
                if (is_first || record.is_on(reply.member()))
                    && !cut_offs.bars(number, reply.member())
                {
                    return self.join(reply, desk).map(drop);
                }
            }
            // The slip's secret is erased, so this cannot be checked. But its maker has seen the slip.
            None => {
                let held = self.held(number)?;
                if (is_her_phone && !record.took_other_than(reply)) || !held.first_stands(&record) {
                    return Ok(());
                }
            }
        }
        self.held(number).map(|it| it.add(reply, &record))
    }

    fn join(&mut self, reply: &Reply, desk: &Desk) -> Result<Taken> {
        let taken = self.take_reply(reply, &desk.device, &desk.floors)?;
        if let Taken::Enrolled(it) = &taken
            && !it.is_repeat
        {
            let (number, phone) = (it.number, it.phone);
            let what = match it.old_phone.is_some_and(|old| old != phone) {
                true => Happened::ChangedPhone,
                false => Happened::Joined,
            };
            self.log(number, what, MemberCode::Reply(reply.clone()), desk)?;
            let record = self.record(number)?.clone();
            self.held(number)?.tidy(&record);
            self.held(number)?.left_by = None;
            let store = self.store;
            for leave in self.code_log()?.early_leaves(store, &phone)? {
                self.leave(&leave, desk)?;
            }
        }
        Ok(taken)
    }

    /// If it matches nobody or ends several enrolments, a reply may still be in a drop, or waiting for a decision.
    fn leave_or_keep(&mut self, leave: &Leave, desk: &Desk) -> Result<Vec<Named>> {
        let people = self.leave(leave, desk)?;
        let tag = tag(self.store, &MemberCode::Leave(leave.clone()));
        if leave.is_joint() || self.code_log()?.line_of(tag).is_none() {
            self.code_log()?.keep_early(leave);
        }
        Ok(people)
    }

    fn leave(&mut self, leave: &Leave, desk: &Desk) -> Result<Vec<Named>> {
        let mut people = Vec::new();
        for (number, phone) in self.leavers(leave)? {
            people.push(self.record(number)?.person.named());
            // She may be leaving in order to join with it.
            let slip = self.record(number)?.invitation.take();
            self.opt_out(number, true)?;
            self.record(number)?.invitation = slip;
            let code = MemberCode::Leave(leave.clone());
            self.log(number, Happened::Left, code, desk)?;
            self.held(number)?.left_by = Some(phone_tag(self.store, &phone));
        }
        Ok(people)
    }

    fn log(&mut self, number: u32, what: Happened, code: MemberCode, desk: &Desk) -> Result<()> {
        let line = Line {
            number,
            what,
            at_ms: desk.now_ms,
            code: tag(self.store, &code),
            is_entered: false,
        };
        self.code_log().map(|it| it.add(line))
    }

    fn enter(&mut self, code: MemberCode) -> Result<Vec<u32>> {
        let tag = tag(self.store, &code);
        Ok(self.code_log()?.enter(tag))
    }

    fn slip_owner(&self, reply: &Reply) -> Option<u32> {
        let id = reply.invitation_id();
        (self.roster.invitee(id)).or_else(|| self.roster.answered.get(&id).copied())
    }

    /// Whether it was that phone's leave code which opted her out.
    pub(super) fn has_left(&mut self, number: u32, member: &[u8; 32]) -> Result<bool> {
        let phone = phone_tag(self.store, member);
        Ok(self.held(number)?.left_by == Some(phone))
    }

    fn code_log(&mut self) -> Result<&mut CodeLog> {
        if self.code_log.is_none() {
            self.code_log = Some(self.store.sound_or_default(0)?);
        }
        Ok(self.code_log.get_or_insert_default())
    }

    fn held(&mut self, number: u32) -> Result<&mut HeldReplies> {
        let stored = self.store.sound_or_default(number)?;
        Ok(self.held.entry(number).or_insert(stored))
    }
}
