//! Replies from the drop that wait for the organizer's decision.

use std::ops::ControlFlow;

use lantern_notification::Reply;
use serde::{Deserialize, Serialize};

use super::cut_offs::{ANY_PHONE, CutOffs};
use super::index::Roster;
use super::person::Identified;
use super::rows::Record;
use crate::error::Result;
use crate::store::{Store, row};

/// Whoever has seen a slip can make any number of replies to it.
const MOST_HELD: usize = 8;
const CROWDED: &str =
    " So many have answered that their own code may not be listed. Ask them for it.";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    #[serde(flatten)]
    pub person: Identified,
    /// Stands for her version for as long as her enrolment and her invitation stay as they are.
    pub phone_version: String,
    pub kind: Doubt,
    /// What happened and what to do, worded once for the console and the command line.
    pub text: String,
    /// The reply codes that wait, each of which its phone shows.
    pub codes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    AnsweredTwice,
    NewPhone,
    OldSlip,
    CutOffPhone,
    TwoPhones,
    AfterLeaving,
    AnsweredAgain,
}

/// Under a person's number.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct HeldReplies {
    /// Each with whether it was dismissed. Anyone can post a copy again, so those are remembered.
    replies: Vec<(Reply, bool)>,
    /// The tag of the phone whose leave code opted her out. Its own reply is no second answer.
    pub left_by: Option<[u8; 32]>,
}

row!(HeldReplies, HeldReplies);

impl Doubt {
    fn text(self) -> &'static str {
        match self {
            Self::AnsweredTwice => {
                "This slip was answered twice, and one phone was enrolled. Ask whether their own phone says that it is enrolled. If so, dismiss this. If not, cut off the enrolled phone, undo any opt-out that it made, and invite them again."
            }
            Self::TwoPhones => {
                "More than one phone has answered this slip, so none is enrolled. Accept the code that their own phone shows, or hand over a new invitation."
            }
            Self::AfterLeaving => {
                "They have left, and their slip was answered before or after that. If they want alerts, undo their opt-out, and then accept the code that their own phone shows."
            }
            Self::AnsweredAgain => {
                "Their phone has answered a slip that it had already used, which enrols nobody. Unless it says that it is enrolled, undo any opt-out and hand over a new invitation."
            }
            Self::NewPhone => {
                "A new phone has answered. The old one gets the alerts until you accept the new one's code, so check that their own phone shows it."
            }
            Self::OldSlip => {
                "This slip is from before a restore or a new key, so someone else may know it. Accept the code if their own phone shows it, or if nobody else has had the slip or Lantern's files."
            }
            Self::CutOffPhone => {
                "A phone that you cut off has answered this slip. Withdraw the invitation, and hand over a new one."
            }
        }
    }
}

impl HeldReplies {
    pub fn save(&self, store: &Store, number: u32) -> Result<()> {
        match self {
            _ if *self == store.sound_or_default(number)? => Ok(()),
            _ if *self == Self::default() => store.delete::<Self>(number..=number),
            _ => store.put(number, self),
        }
    }

    pub fn add(&mut self, reply: &Reply, record: &Record) {
        self.tidy(record);
        if self.replies.iter().any(|it| it.0 == *reply) {
            return;
        }
        let is_rival = |it: &(Reply, bool)| it.0.invitation_id() == reply.invitation_id();
        if self.replies.iter().filter(|it| is_rival(it)).count() >= MOST_HELD {
            match self.replies.iter().position(|it| it.1 && is_rival(it)) {
                Some(dismissed) => self.replies.remove(dismissed),
                None => return,
            };
        }
        self.replies.push((reply.clone(), false));
    }

    /// Whether any answer to its slip is held, be it this one.
    pub fn has_answer_like(&self, reply: &Reply) -> bool {
        (self.replies.iter()).any(|it| it.0.invitation_id() == reply.invitation_id())
    }

    /// Whether another phone has answered its slip, or may have and found no room here.
    fn has_rival_of(&self, reply: &Reply) -> bool {
        let all = self.replies.iter().map(|it| &it.0);
        let mut answers = all.filter(|it| it.invitation_id() == reply.invitation_id());
        answers.clone().count() >= MOST_HELD || answers.any(|it| it.member() != reply.member())
    }

    /// Forgets the reply that was accepted, and those whose slip was withdrawn.
    pub fn tidy(&mut self, record: &Record) {
        self.replies
            .retain(|(it, _)| is_open(it, record) || is_second(it, record));
    }

    pub fn was_dismissed(&self, reply: &Reply) -> bool {
        self.replies.iter().any(|it| it.1 && it.0 == *reply)
    }

    /// Returns whether the reply was held.
    pub fn dismiss(&mut self, reply: &Reply) -> bool {
        let held = self.replies.iter_mut().find(|it| it.0 == *reply);
        held.map(|it| it.1 = true).is_some()
    }

    /// Whether the first answer to her slip still has an effect.
    pub fn first_stands(&self, record: &Record) -> bool {
        record.pair.is_some() || (record.opted_out && self.left_by.is_some())
    }

    fn doubts(
        &self,
        store: &Store,
        number: u32,
        record: &Record,
        cut_offs: &CutOffs,
    ) -> Vec<(Doubt, String)> {
        let has_left = |it: &Reply| self.left_by == Some(phone_tag(store, it.member()));
        let doubt = |reply: &Reply| match is_open(reply, record) {
            true if cut_offs.bars(number, reply.member()) => Some(Doubt::CutOffPhone),
            true if record.pair.is_some() => Some(Doubt::NewPhone),
            true if self.left_by.is_some() => Some(Doubt::AfterLeaving),
            true if self.has_rival_of(reply) && !cut_offs.bars(number, &ANY_PHONE) => {
                Some(Doubt::TwoPhones)
            }
            true => Some(Doubt::OldSlip),
            false if !(is_second(reply, record) && self.first_stands(record)) => None,
            false if record.is_on(reply.member()) || has_left(reply) => Some(Doubt::AnsweredAgain),
            false => Some(Doubt::AnsweredTwice),
        };
        let waiting = self.replies.iter().filter(|it| !it.1);
        let mut doubts =
            Vec::from_iter(waiting.filter_map(|(it, _)| Some((doubt(it)?, it.to_string()))));
        doubts.sort_by_key(|it| it.0 as u8);
        doubts
    }
}

fn is_open(reply: &Reply, record: &Record) -> bool {
    (record.invitation.as_ref()).is_some_and(|it| it.id() == reply.invitation_id())
}

fn is_second(reply: &Reply, record: &Record) -> bool {
    record.answered == Some(reply.invitation_id())
        && (!record.is_on(reply.member()) || record.took_other_than(reply))
}

pub fn phone_tag(store: &Store, member: &[u8; 32]) -> [u8; 32] {
    store.tag("left", member)
}

impl Roster {
    /// The first in the roster's order, stopping at the person who brings their number to `limit`.
    pub fn questions(&self, store: &Store, limit: usize) -> Result<Vec<Question>> {
        let (mut questions, mut from, mut cut_offs) = (Vec::new(), 0, None);
        while questions.len() < limit {
            let mut next = None;
            store.scan(from, |number, held: Option<HeldReplies>| {
                next = held
                    .filter(|it| it.replies.iter().any(|it| !it.1))
                    .map(|it| (number, it));
                next.as_ref()
                    .map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
            })?;
            let Some((number, held)) = next else { break };
            from = number + 1;
            let Some((person, record)) = self.identify(store, number)? else {
                continue;
            };
            if cut_offs.is_none() {
                cut_offs = store.sound(0)?;
            }
            let doubts = held.doubts(store, number, &record, cut_offs.get_or_insert_default());
            for alike in doubts.chunk_by(|a, b| a.0 == b.0) {
                let crowded = if alike.len() < MOST_HELD { "" } else { CROWDED };
                questions.push(Question {
                    person: person.clone(),
                    phone_version: Self::phone_version(store, number, &record),
                    kind: alike[0].0,
                    text: [alike[0].0.text(), crowded].concat(),
                    codes: alike.iter().map(|it| it.1.clone()).collect(),
                });
            }
        }
        Ok(questions)
    }
}
