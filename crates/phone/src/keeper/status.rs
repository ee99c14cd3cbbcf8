//! Whether silence can be trusted: is the phone current, and will its organizers reach it?

use lantern_protocol::{Bucket, OrganizerId, PageNumber};
use serde::Serialize;

use super::enrolment::EnrolmentStatus;
use super::member::Left;
use super::pace::PaceStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    pub federation: String,
    pub directory_version: u32,
    pub bucket: Bucket,
    /// The cursor. `None` until the phone has reached a relay.
    pub next_page: Option<PageNumber>,
    /// Every alert that was saved by this time is in the inbox.
    pub as_of_ms: Option<u64>,
    /// There may be alerts that the phone has not got. Show this prominently.
    pub cut_off: bool,
    /// That is because its federation needs a newer release.
    pub too_old: bool,
    /// It is also cut off while [`PaceStatus::is_undecided`].
    pub pace: PaceStatus,
    /// How far the phone's clock is ahead of the federation's, if it is wrong by 10 s or more.
    pub clock_ahead_ms: Option<i64>,
    /// Pages that the relays dropped before the phone read them. They may have held alerts.
    pub pruned_pages: u64,
    /// Pages that the cursor has passed must be read again. A run does that.
    pub overflowed: bool,
    /// Pages for which [`crate::Phone::forks`] has evidence.
    pub forked_pages: Vec<PageNumber>,
    /// How often damage to the storage was found. Nothing was lost, unless `damaged` says so.
    pub repairs: u32,
    /// Damage reached both copies of something. The phone reads again all that its keys still open,
    /// but older alerts may be gone.
    pub damaged: bool,
    /// In the inbox.
    pub alerts: usize,
    pub blocked_alerts: usize,
    /// The phone has or had several people, so say whom each act is for.
    pub shared: bool,
    pub organizers: Vec<OrganizerStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrganizerStatus {
    pub id: OrganizerId,
    pub name: String,
    #[serde(rename = "standing")]
    pub state: OrganizerState,
    /// Each person once, by the enrolment that says how she stands. Name her by its number to block or leave.
    pub people: Vec<EnrolmentStatus>,
    pub enrolments: Vec<EnrolmentStatus>,
    /// The numbers of those that get no alerts, and need no warning, because another says how their person stands.
    pub superseded: Vec<u32>,
    pub left: Vec<Left>,
    /// Her computer has been off since then, as far as the pages show. `None` while the phone is cut off.
    pub off_since_ms: Option<u64>,
    /// The member has asked to be warned of that.
    pub watched: bool,
}

/// Whether an organizer's alerts reach this phone, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum OrganizerState {
    Active,
    /// By the member.
    Blocked,
    /// From the federation's directory.
    Removed,
    /// She has not been heard to accept someone's latest reply. Others who share the phone may be enrolled.
    Waiting,
    /// She no longer sends to this phone.
    Unenrolled,
    /// The member has left her.
    Left,
    /// Before record format 4, clocks that were ahead made the phone erase today's key. A new invitation mends that.
    Unreadable,
    /// An enrolment with her is unconfirmed. Her agent mends that by itself, if she still sends to this phone.
    Unconfirmed,
    /// The phone cannot tell whether she still has an enrolment.
    Unknown,
}

impl Status {
    /// Whether alerts can come, and no alert means that none was sent.
    pub fn is_healthy(&self) -> bool {
        let is_reached = |it: &OrganizerStatus| {
            it.state == OrganizerState::Active && !(it.watched && it.off_since_ms.is_some())
        };
        let is_chosen = |it: &OrganizerStatus| {
            matches!(it.state, OrganizerState::Blocked | OrganizerState::Left)
        };
        let mut wanted = self.organizers.iter().filter(|it| !is_chosen(it));
        let are_all_off =
            wanted.clone().next().is_some() && wanted.clone().all(|it| it.off_since_ms.is_some());
        !self.cut_off
            && !self.overflowed
            && self.forked_pages.is_empty()
            && !are_all_off
            && wanted.all(is_reached)
    }
}
