//! One person's enrolment with one organizer. Several people may share a phone.

use lantern_notification::{Contact, Content, Notice, Pair, Reply};
use lantern_protocol::{Hash, OrganizerId};
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    /// From 1, and never used again on this phone.
    pub number: u32,
    pub organizer: OrganizerId,
    pub blocks: Blocks,
    pub state: EnrolmentState,
    pub person: Option<String>,
    /// When the latest notice was sent. Notices may be read in any order, and more than once.
    pub notice_ms: Option<u64>,
    /// The invitation's hash and the reply to it, so that joining twice enrols once.
    pub answer: Option<Box<(Hash, Reply)>>,
    pub contact: Contact,
    /// Stands for the person's entry in the roster. Agents before release 0.5.0 sent none. It has a
    /// row of its own.
    #[serde(skip)]
    pub token: Option<u64>,
}

/// What the organizer last said of an enrolment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EnrolmentState {
    /// Nothing shows that she has accepted the reply.
    Waiting,
    Enrolled,
    /// The person was removed or opted out, or this phone was cut off.
    Removed,
    /// Another phone, or a newer enrolment, took this one's place.
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EnrolmentStatus {
    pub number: u32,
    /// As the organizer has the name.
    pub person: Option<String>,
    pub state: EnrolmentState,
}

impl Enrolment {
    pub fn new(number: u32, organizer: OrganizerId, pair: Pair, state: EnrolmentState) -> Self {
        Self {
            number,
            organizer,
            blocks: Blocks::default(),
            state,
            person: None,
            notice_ms: None,
            answer: None,
            contact: Contact::new(pair),
            token: None,
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.blocks.is_in_force()
    }

    pub fn has_ended(&self) -> bool {
        matches!(
            self.state,
            EnrolmentState::Removed | EnrolmentState::Replaced
        )
    }

    /// Whether the organizer has said that both are one person's.
    pub fn shares_token(&self, other: &Self) -> bool {
        self.token.is_some() && (self.organizer, self.token) == (other.organizer, other.token)
    }

    /// Returns whether a notice has news for the member. An alert shows that the reply was accepted.
    ///
    /// An organizer forgets a pair once she has ended it, so that notice holds whatever her clock said.
    pub fn heard(&mut self, content: &Content) -> bool {
        let Some(notice) = content.notice else {
            if self.state == EnrolmentState::Waiting {
                self.state = EnrolmentState::Enrolled;
            }
            return false;
        };
        let (before, is_latest) = (self.status(), Some(content.sent_ms) > self.notice_ms);
        if !content.text.is_empty() && (is_latest || self.person.is_none()) {
            self.person = Some(content.text.clone());
        }
        self.token = self.token.or(content.corrects.map(|it| it.0));
        self.notice_ms = self.notice_ms.max(Some(content.sent_ms));
        self.state = match notice {
            Notice::Enrolled if self.has_ended() => self.state,
            Notice::Enrolled => EnrolmentState::Enrolled,
            Notice::Removed => EnrolmentState::Removed,
            Notice::Replaced | Notice::Renewed => EnrolmentState::Replaced,
        };
        // A name is free text, by which a blocked organizer could go on talking.
        self.state != before.state || (self.person != before.person && !self.is_blocked())
    }

    pub fn status(&self) -> EnrolmentStatus {
        EnrolmentStatus {
            number: self.number,
            person: self.person.clone(),
            state: self.state,
        }
    }
}
