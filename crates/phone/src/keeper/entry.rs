//! What the phone has been told under one enrolment. Notices are read in any order and more than
//! once, so it keeps only the highest, and reading one again changes nothing.

use lantern_notification::{Content, Notice, PersonId, Serial};
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

/// It outlasts the enrolment, whose alerts stay in the inbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The enrolment's.
    pub number: u32,
    pub organizer: OrganizerId,
    /// Equal for all of one person's enrolments.
    pub person: u32,
    /// From the invitation, until a notice gives it.
    pub id: Option<PersonId>,
    /// What release 0.5.0's notices had in place of an id.
    pub token: Option<u64>,
    /// An enrolment that an older release may have taken for her next, until the member says.
    pub may_be: Option<u32>,
    /// When the latest alert was sent. It shows that the organizer had this pair then.
    pub last_alert_ms: Option<u64>,
    /// When the earliest notice was sent.
    pub first_notice_ms: Option<u64>,
    /// The number of the latest era in which anything came.
    pub heard_in: u32,
    /// The time of the latest restore whose mark the phone has read.
    pub marked_ms: u64,
    /// Pages up to this time were pruned before the phone read them. 0 if none were since she joined.
    pub missed_ms: u64,
    pub notice: Option<(Rank, Notice)>,
    /// Only "enrolled" has one, and that may be read after an end.
    pub name: Option<(Rank, String)>,
}

/// Lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rank {
    /// "Enrolled" from before release 0.5.0, whose clock may have stamped it after its end.
    Unsure {
        sent_ms: u64,
    },
    /// Any other notice from before release 0.6.0.
    Stamped {
        sent_ms: u64,
    },
    Numbered(Serial),
}

impl Rank {
    pub fn of_old_notice(notice: Notice, has_token: bool, sent_ms: u64) -> Self {
        match notice == Notice::Enrolled && !has_token {
            true => Self::Unsure { sent_ms },
            false => Self::Stamped { sent_ms },
        }
    }
}

impl Entry {
    pub fn new(number: u32, organizer: OrganizerId, person: u32) -> Self {
        Self {
            number,
            organizer,
            person,
            id: None,
            token: None,
            may_be: None,
            last_alert_ms: None,
            first_notice_ms: None,
            heard_in: 0,
            marked_ms: 0,
            missed_ms: 0,
            notice: None,
            name: None,
        }
    }

    /// Whether the organizer has said that both are for one entry of her roster.
    pub fn is_same_entry(&self, other: &Self) -> bool {
        self.organizer == other.organizer
            && (self.number == other.number
                || (self.id.is_some() && self.id == other.id)
                || (self.token.is_some() && self.token == other.token))
    }

    /// Whether `other`'s notices say how this one stands.
    ///
    /// Another enrolment of the same person's does if it may be this very entry, or if a restore may
    /// have forgotten this one. Nothing would ever end it then, and it would hide her removal.
    pub fn is_spoken_for_by(&self, other: &Self) -> bool {
        let has_outlived = (other.first_notice_ms).is_some_and(|ms| self.has_had_alert_since(ms));
        let may_be_same = self.id.is_none()
            && (self.token.is_none() || other.token.is_none())
            && self.number < other.number
            && !has_outlived;
        self.is_same_entry(other)
            || (self.person == other.person && (may_be_same || self.has_missed_restore_of(other)))
    }

    /// Whether `other` has heard of a restore, and this one has had nothing since. A restored agent
    /// tells every pair that it has.
    pub fn has_missed_restore_of(&self, other: &Self) -> bool {
        self.organizer == other.organizer
            && self.restored_ms() < other.restored_ms()
            && !self.has_had_alert_since(other.restored_ms())
    }

    /// Whether a restored agent has told every pair that it has, and this one has had nothing since.
    pub fn is_forgotten(&self) -> bool {
        self.restored_ms() < self.marked_ms
            && self.first_notice_ms < Some(self.marked_ms)
            && !self.has_had_alert_since(self.marked_ms)
    }

    fn has_had_alert_since(&self, ms: u64) -> bool {
        self.last_alert_ms > Some(ms)
    }

    pub fn restored_ms(&self) -> u64 {
        match self.notice {
            Some((Rank::Numbered(serial), _)) => serial.restored_ms,
            _ => 0,
        }
    }

    /// `sent_ms` is its stamp, or its page's time if that is earlier.
    pub fn hear(&mut self, notice: Notice, content: &Content, sent_ms: u64) {
        let token = content.corrects.map(|it| it.0);
        let rank = match content.standing {
            Some(standing) => Rank::Numbered(standing.serial),
            None => Rank::of_old_notice(notice, token.is_some(), content.sent_ms),
        };
        self.take(Self {
            id: content.standing.map(|it| it.person),
            token,
            first_notice_ms: Some(sent_ms),
            notice: Some((rank, notice)),
            name: (notice == Notice::Enrolled).then(|| (rank, content.text.clone())),
            ..Self::new(self.number, self.organizer, self.person)
        });
    }

    /// Adds what was heard elsewhere under the same enrolment.
    pub fn take(&mut self, heard: Self) {
        (self.id, self.token) = (heard.id.or(self.id), heard.token.or(self.token));
        self.last_alert_ms = self.last_alert_ms.max(heard.last_alert_ms);
        self.first_notice_ms = (self
            .first_notice_ms
            .into_iter()
            .chain(heard.first_notice_ms))
        .min();
        self.heard_in = self.heard_in.max(heard.heard_in);
        self.marked_ms = self.marked_ms.max(heard.marked_ms);
        self.missed_ms = self.missed_ms.max(heard.missed_ms);
        self.notice = self.notice.max(heard.notice);
        self.name = self.name.take().max(heard.name);
    }
}
