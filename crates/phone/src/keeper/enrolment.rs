//! One person's enrolment with one organizer. Several people may share a phone.

use std::sync::OnceLock;

use lantern_notification::{Contact, MarkKey, MemberCode, Pair, Reply};
use lantern_protocol::{ChannelKey, Hash, OrganizerId};
use serde::{Deserialize, Serialize};

/// Its secrets. [`People`](super::People) has whom it is for, and how it stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    /// From 1, and never used again on this phone.
    pub number: u32,
    pub organizer: OrganizerId,
    /// While this is set, the alerts that are read for her go among the blocked ones.
    pub blocked: bool,
    /// The invitation's hash and the reply to it, so that joining twice enrols once.
    pub answer: Option<Box<(Hash, Reply)>>,
    pub contact: Contact,
    /// From "enrolled", since release 0.6.0.
    pub mark_key: Option<MarkKey>,
    #[serde(skip)]
    pub channel_key: OnceLock<ChannelKey>,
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
    /// Another phone, or another enrolment on this one, took this one's place.
    Replaced,
    /// She was enrolled, and the phone has read every page since the organizer restored a backup, or since a
    /// repair made pages void. None confirms her. If that lasts, she needs a new invitation.
    Unconfirmed,
    /// She was enrolled, and the phone cannot tell whether she still is. Her confirmation may be on its way,
    /// or may have been in pages that were pruned. Her next alert or notice settles it.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EnrolmentStatus {
    pub number: u32,
    /// As the organizer has the name.
    pub person: Option<String>,
    pub state: EnrolmentState,
    /// The first enrolment on this phone that is for the same person, unless this is the first.
    pub same_as: Option<u32>,
    /// The organizer has it for the same entry of her roster as an earlier one, so `same_as` is no news.
    pub renewal: bool,
    /// For one that ended before release 0.6.0: an enrolment that gets alerts, and may be the same
    /// person's. Ask the member, and give her answer to `identify`.
    pub may_be: Option<u32>,
    /// This person has blocked the organizer.
    pub blocked: bool,
}

impl Enrolment {
    pub fn reply(&self) -> Option<MemberCode> {
        Some(MemberCode::Reply(self.answer.as_ref()?.1.clone()))
    }

    pub fn new(number: u32, organizer: OrganizerId, pair: Pair) -> Self {
        Self {
            number,
            organizer,
            blocked: false,
            answer: None,
            contact: Contact::new(pair),
            mark_key: None,
            channel_key: OnceLock::new(),
        }
    }
}
