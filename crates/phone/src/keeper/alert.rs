//! An alert, as a phone keeps it and as it stands.

use lantern_notification::{AlertId, Kind, Languages, Passing, Verified};
use lantern_protocol::{OrganizerId, PageNumber};
use serde::{Deserialize, Serialize};

use super::enrolment::Enrolment;
use super::entry_id::EntryId;
use super::window::Devices;

/// The enrolment of alerts from before the phone recorded it.
pub(crate) const NO_ENROLMENT: u32 = 0;

/// A notification whose proof held under its organizer's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Alert {
    /// Its organizer signed it as one to pass on, with these texts besides. Only a phone that joined
    /// [as a follower](lantern_notification::Invitation::as_follower) gets an alert in that form.
    pub pass_on: Option<Languages>,
    /// For such an alert, the version of the directory whose key proved it. Its time may lie under another.
    /// This is not stored, since an agent takes the alert at once.
    #[serde(skip)]
    pub marked_under: u32,
    /// Its organizer says that it is another's. It is then never one to pass on.
    pub passed_on: Option<PassedOn>,
    /// Of two versions of one alert, that with the higher is right.
    pub revision: u64,
    /// Versions whose ids have these [tags](AlertId::tag) come before it all the same.
    pub outranks: Vec<u16>,
    pub organizer: OrganizerId,
    /// From the signed directory.
    pub organizer_name: String,
    /// The number of the enrolment that it came for. Zero if that was not recorded.
    pub enrolment: u32,
    /// Whom it is for, once the organizer has told the phone the name.
    pub person: Option<String>,
    pub id: AlertId,
    pub kind: Kind,
    pub urgent: bool,
    /// By the organizer's clock.
    pub sent_ms: u64,
    /// The certified time of the page that completed it, which is when it really went.
    pub published_ms: Option<u64>,
    pub expires_ms: Option<u64>,
    /// An earlier alert from the same organizer. This one replaces it, and its corrections so far.
    pub corrects: Option<AlertId>,
    pub text: String,
    /// The page that completed it.
    pub page: PageNumber,
}

/// An alert as it stands now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InboxEntry {
    #[serde(flatten)]
    pub alert: Alert,
    pub expired: bool,
    /// The latest alert from the same organizer, for the same person, that corrects this one.
    pub corrected_by: Option<AlertId>,
    /// When the last of the alerts that this one corrects was sent, if any is in the inbox.
    pub original_sent_ms: Option<u64>,
    /// This is a correction, and the inbox has nothing that it corrects. Say so before its text, or
    /// "ignore my last message" will be taken for another alert.
    pub lacks_original: bool,
    /// It lacks that, but earlier pages are still to be read. Do not say that it never came.
    pub original_may_follow: bool,
    /// The phone has or had enrolments that may be someone else's, so say whom this is for.
    pub shared: bool,
    /// Equal for all of one person's entries, from any organizer. It is her first enrolment's number.
    pub owner: u32,
    /// The other organizers from whom she has the same alert. Their copies are not listed, and are deleted with it.
    pub also_from: Vec<AlsoFrom>,
    /// The phone had the same alert from another organizer, so this one makes no sound.
    pub repeat: bool,
}

/// Whose alert its organizer says that it is. The phone has no proof of that: never show the writer as verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassedOn {
    pub writer: OrganizerId,
    /// `None` if the directory did not list her.
    pub writer_name: Option<String>,
    /// The same in all copies of one alert, and of its corrections.
    pub serial: u16,
}

/// Another organizer from whom the same alert came, with her own proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AlsoFrom {
    pub organizer: OrganizerId,
    pub organizer_name: String,
}

/// A writer and a serial.
pub(super) type Origin = (OrganizerId, u16);

pub(super) type Identity = (OrganizerId, u32, AlertId);

impl Alert {
    pub(super) fn new(
        to: &Enrolment,
        person: Option<String>,
        (name, devices): (&str, &Devices),
        verified: Verified,
        page: PageNumber,
    ) -> Self {
        let published_ms = Some(verified.published_ms());
        let content = verified.into_content();
        let (pass_on, credit) = match content.passing {
            Passing::Own => (None, None),
            Passing::Marked(languages) => (Some(languages), None),
            Passing::PassedOn(credit) => (None, Some(credit)),
        };
        let directory = devices.directory().filter(|_| pass_on.is_some());
        Self {
            marked_under: directory.map_or(0, |it| it.version),
            pass_on,
            passed_on: credit.map(|it| PassedOn {
                writer: it.writer(),
                writer_name: devices.get(it.writer()).map(|it| it.0.into()),
                serial: it.serial(),
            }),
            revision: content.revision.unwrap_or(content.sent_ms),
            outranks: content.outranks,
            organizer: to.organizer,
            organizer_name: name.into(),
            enrolment: to.number,
            person,
            id: content.id,
            kind: content.kind,
            urgent: content.urgent,
            sent_ms: content.sent_ms,
            published_ms,
            expires_ms: content.expires_ms,
            corrects: content.corrects,
            text: content.text,
            page,
        }
    }

    /// What names this person's entry, and nobody else's.
    pub fn entry_id(&self) -> EntryId {
        EntryId {
            id: self.id,
            enrolment: Some(self.enrolment),
        }
    }

    pub(crate) fn identity(&self) -> Identity {
        (self.organizer, self.enrolment, self.id)
    }

    pub(super) fn is_version_before(&self, id: AlertId, revision: u64) -> bool {
        id.stem() == self.id.stem()
            && revision > self.revision
            && !self.outranks.contains(&id.tag())
    }

    pub(super) fn reader(&self) -> (OrganizerId, u32) {
        (self.organizer, self.enrolment)
    }

    pub(super) fn mentions(&self) -> impl Iterator<Item = (u64, Identity)> + use<> {
        let identity = self.identity();
        (self.corrects.into_iter().chain([self.id])).map(move |id| (id.stem(), identity))
    }

    pub(super) fn outranked(&self) -> impl Iterator<Item = AlertId> {
        self.outranks.iter().map(|tag| self.id.version(*tag))
    }

    pub(super) fn origin(&self) -> Origin {
        let own = (self.organizer, self.id.serial());
        (self.passed_on.as_ref()).map_or(own, |it| (it.writer, it.serial))
    }

    /// A following agent must see each alert that it is to pass on, so those have no twins.
    pub(super) fn says_the_same_as(&self, other: &Self) -> bool {
        self.organizer != other.organizer
            && self.pass_on.is_none()
            && other.pass_on.is_none()
            && (self.kind, self.urgent, self.expires_ms, &self.text)
                == (other.kind, other.urgent, other.expires_ms, &other.text)
    }
}
