//! What a running phone tells its app.

use std::ops::Range;

use lantern_protocol::{OrganizerId, PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use super::alert::InboxEntry;
use super::enrolment::EnrolmentStatus;
use super::pace::Pace;
use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::transport::Source;

/// Something that a running phone has stored, or has noticed.
#[derive(Debug)]
pub enum Event {
    /// A new alert is in the inbox. If a run dies before its callback has returned, or just after, the next
    /// has this again, with the same organizer, enrolment and id.
    Shown(InboxEntry),
    /// So is this one, but its kind is muted, these are quiet hours, or it is a [repeat](InboxEntry::repeat).
    /// For a correction, [`Event::Shown`] follows if something that it corrects comes later and is announced.
    Silent(InboxEntry),
    /// An organizer says that a person on this phone is enrolled, or no longer is.
    Enrolment {
        organizer: OrganizerId,
        organizer_name: String,
        enrolment: EnrolmentStatus,
    },
    /// The federation no longer lists this organizer, so none of her alerts can come. Each run repeats it
    /// once it has a recent page. If it lists her again, [`Event::Enrolment`] follows for each enrolment.
    Revoked {
        organizer: OrganizerId,
        organizer_name: String,
    },
    /// Clocks that were ahead made the phone erase today's key for this organizer, so it cannot open her
    /// alerts. Each run repeats it once it has a recent page, and the status says when it is over.
    Unreadable {
        organizer: OrganizerId,
        organizer_name: String,
    },
    /// None of this organizer's columns has come for minutes, or with `None`, one has again. Each run
    /// repeats the first. One relay can fake it, so raise a notification only if she is `watched`.
    Computer {
        organizer: OrganizerId,
        organizer_name: String,
        off_since_ms: Option<u64>,
        watched: bool,
    },
    /// The federation changes to this pace, and the phone needs the member's word for it. Each run
    /// repeats it, and it comes again when the change begins. From then on the phone is cut off until she answers.
    PaceQuestion(Pace),
    /// The federation changes to this pace, and the phone reads on in a way that the member has not named.
    /// It comes like [`Event::PaceQuestion`] until she agrees to some way, but nothing waits for that.
    PaceNotice(Pace),
    /// The federation has moved to a format that this release cannot read. The phone is cut off until
    /// the app is upgraded, and then gets what it missed. Each run repeats it at its start.
    TooOld,
    /// The storage is full or failing. The run goes on from memory and keeps trying. If it ends
    /// first, the next run reads the same pages and shows their alerts again.
    CannotStore {
        cause: String,
    },
    /// All that [`Event::CannotStore`] held up is stored.
    Stored,
    /// The cursor passed this page. These come in order, each after the alerts that it completed.
    /// None comes twice, so a run after a crash leaves out those that the last may have had. So are
    /// any left out while the app has 16,384 of them still to hear.
    Page(VerifiedPage),
    /// No recent page has come. Until the next [`Event::Current`], silence means nothing.
    CutOff,
    /// The phone has caught up, at the start of a run or after that.
    Current,
    /// The phone's clock is this far ahead of the federation's, or behind it. That costs no alert.
    WrongClock {
        ahead_ms: i64,
    },
    /// The phone left a source for another.
    Switched {
        from: Source,
        trouble: Trouble,
    },
    /// Each run repeats it at its start, until a repair.
    Fork(Fork),
    /// These pages were past the federation's retention before the phone could read them.
    Pruned(Range<u64>),
    /// An earlier release left half an alert, and the search for the rest goes on. It comes before `Current`.
    Overflow,
    Directory(SignedDirectory),
}

/// Proof for anyone that two histories were certified, so a replica lied: `offered` is the page after
/// `held`, but names another head as its predecessor. Both are in their wire format. One that came by
/// subscription is empty: it convinces this phone, and proves nothing to others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    pub page: PageNumber,
    pub held: Vec<u8>,
    pub offered: Vec<u8>,
}
