//! The phone library's values in the plain types that every target language has.

use std::time::Duration;

use lantern_phone::{
    self as phone, Choice, EncryptedTerms, EnrolmentState, EnrolmentStatus, Kind, Light,
    LightTerms, Options, OrganizerState as Standing, Pace, PaceStatus, PostingState, Who,
};

#[uniffi::remote(Enum)]
pub enum Kind {
    Vote,
    Eviction,
    Safety,
}

#[uniffi::remote(Enum)]
pub enum Standing {
    Active,
    Blocked,
    Removed,
    Waiting,
    Unenrolled,
    Left,
    Unreadable,
    Unconfirmed,
    Unknown,
}

#[uniffi::remote(Enum)]
pub enum EnrolmentState {
    Waiting,
    Enrolled,
    Removed,
    Replaced,
    Unconfirmed,
    Unknown,
}

#[uniffi::remote(Record)]
pub struct EnrolmentStatus {
    pub number: u32,
    pub person: Option<String>,
    pub state: EnrolmentState,
    pub same_as: Option<u32>,
    pub renewal: bool,
    pub may_be: Option<u32>,
    pub blocked: bool,
}

#[uniffi::remote(Enum)]
pub enum Who {
    SameAs { enrolment: u32 },
    SomeoneElse,
}

#[uniffi::remote(Enum)]
pub enum Choice {
    WholePace,
    LightReads,
    WholeReads,
    EncryptedReads,
}

#[uniffi::remote(Record)]
pub struct LightTerms {
    pub bytes_a_day: u64,
    pub colluders: u32,
    pub replicas: u32,
    pub relays: u32,
}

#[uniffi::remote(Record)]
pub struct EncryptedTerms {
    pub bytes_a_day: u64,
    pub reads_whole: bool,
}

#[uniffi::remote(Record)]
pub struct Pace {
    pub from_ms: u64,
    pub has_begun: bool,
    pub has_ended: bool,
    pub choice: Option<Choice>,
    pub whole_bytes_a_day: u64,
    pub light: Option<LightTerms>,
    pub encrypted: Option<EncryptedTerms>,
    pub behind_cache: bool,
}

#[uniffi::remote(Record)]
pub struct PaceStatus {
    pub now: Pace,
    pub next: Option<Pace>,
    pub question: Option<Pace>,
    pub notice: Option<Pace>,
    pub earlier: Option<Pace>,
}

#[uniffi::remote(Enum)]
pub enum PostingState {
    Waiting,
    Posted,
    Refused,
}

/// How far a reply code or leave code has got.
#[derive(uniffi::Record)]
pub struct Posting {
    pub organizer: u32,
    pub code: String,
    pub state: PostingState,
}

impl From<lantern_phone::Posting> for Posting {
    fn from(it: lantern_phone::Posting) -> Self {
        Self {
            organizer: it.organizer.0,
            code: it.code,
            state: it.state,
        }
    }
}

/// An enrolment that the member has ended, with the code that marks her as opted out.
#[derive(uniffi::Record)]
pub struct Left {
    pub person: Option<String>,
    pub code: String,
}

#[derive(uniffi::Record)]
pub struct Preferences {
    /// Alerts of these kinds come silently, unless they are urgent.
    pub muted: Vec<Kind>,
    /// So do all alerts at these times, written as `22:00-07:00`.
    pub quiet_hours: Option<String>,
    /// Alerts are deleted this long after they came.
    pub keep_ms: Option<u64>,
    /// A SOCKS5 proxy, as `[socks5://][USER:PASSWORD@]HOST:PORT`. No connection goes round it.
    pub proxy: Option<String>,
}

#[derive(uniffi::Enum)]
pub enum Reads {
    /// Get each page as it is published. At the light pace, `agree` decides whether it is read whole.
    Whole,
    /// Poll an HTTP cache for the whole bucket.
    Cache { url: String },
    /// Read at each push, and at least this often.
    Doze { every_seconds: u32 },
    /// By subscription. At the whole pace it reads nothing until the member has agreed to `WholePace`.
    Light,
    /// Light reads at each push, and at least this often.
    LightDoze { every_seconds: u32 },
}

/// Its proof held under the organizer's key.
#[derive(uniffi::Record)]
pub struct Alert {
    pub organizer: u32,
    pub organizer_name: String,
    pub enrolment: u32,
    pub person: Option<String>,
    pub id: u64,
    pub kind: Kind,
    pub urgent: bool,
    pub sent_ms: u64,
    /// When it really went.
    pub published_ms: Option<u64>,
    pub expires_ms: Option<u64>,
    pub corrects: Option<u64>,
    pub text: String,
    /// Its organizer says that it is another's.
    pub passed_on: Option<PassedOn>,
}

/// Whose alert its organizer says that it is. The phone has no proof of that: never show the writer as verified.
#[derive(uniffi::Record)]
pub struct PassedOn {
    pub writer: u32,
    /// Nothing if the directory did not list her.
    pub writer_name: Option<String>,
}

/// Another organizer from whom the same alert came.
#[derive(uniffi::Record)]
pub struct AlsoFrom {
    pub organizer: u32,
    pub organizer_name: String,
}

#[derive(uniffi::Record)]
pub struct InboxEntry {
    pub alert: Alert,
    pub expired: bool,
    pub corrected_by: Option<u64>,
    /// It is a correction, and the inbox has nothing that it corrects. Say so before its text.
    pub lacks_original: bool,
    /// It lacks that, but earlier pages are still to be read. Do not say that it never came.
    pub original_may_follow: bool,
    /// The phone has or had enrolments that may be someone else's, so say whom this is for.
    pub shared: bool,
    /// Equal for all of one person's entries, from any organizer.
    pub owner: u32,
    /// Their copies are not listed, and are deleted with it.
    pub also_from: Vec<AlsoFrom>,
}

#[derive(uniffi::Record)]
pub struct Organizer {
    pub id: u32,
    pub name: String,
    pub standing: Standing,
    /// Each person once, by the enrolment that says how she stands. Name her by its number to block or leave.
    pub people: Vec<EnrolmentStatus>,
    pub enrolments: Vec<EnrolmentStatus>,
    /// The numbers of those that get no alerts, and need no warning, because another says how their person stands.
    pub superseded: Vec<u32>,
    pub left: Vec<Left>,
    /// Her computer has been off since then. Show it, and raise no notification.
    pub off_since_ms: Option<u64>,
    pub watched: bool,
}

#[derive(uniffi::Record)]
pub struct Status {
    pub federation: String,
    pub bucket: u16,
    pub as_of_ms: Option<u64>,
    /// Alerts can come, and no alert means that none was sent.
    pub healthy: bool,
    pub cut_off: bool,
    /// That is because its federation needs a newer release of the app.
    pub too_old: bool,
    pub clock_ahead_ms: Option<i64>,
    pub repairs: u32,
    pub damaged: bool,
    pub pruned_pages: u64,
    pub overflowed: bool,
    pub forked: bool,
    /// The phone has or had several people, so say whom each act is for.
    pub shared: bool,
    pub organizers: Vec<Organizer>,
    /// What reading trusts and costs, and any question for the member.
    pub pace: PaceStatus,
}

#[derive(uniffi::Enum)]
pub enum Event {
    Shown {
        alert: Alert,
        expired: bool,
        corrected_by: Option<u64>,
        lacks_original: bool,
        original_may_follow: bool,
        shared: bool,
        /// It is muted, these are quiet hours, or it is a repeat: make no sound.
        silent: bool,
        /// The phone had the same alert from another organizer.
        repeat: bool,
    },
    Enrolment {
        organizer: u32,
        organizer_name: String,
        enrolment: EnrolmentStatus,
    },
    /// The federation no longer lists her, so none of her alerts can come.
    Revoked {
        organizer: u32,
        organizer_name: String,
    },
    /// The storage is full or failing. Alerts still come, and are stored when there is room.
    CannotStore {
        cause: String,
    },
    Stored,
    WrongClock {
        ahead_ms: i64,
    },
    Current,
    CutOff,
    Pruned {
        pages: u64,
    },
    Overflow,
    /// Two certified pages that contradict each other, for the federation's administrator.
    Fork {
        held: Vec<u8>,
        offered: Vec<u8>,
    },
    /// Today's key for her was erased too soon, so her alerts cannot be opened. A new invitation mends that.
    Unreadable {
        organizer: u32,
        organizer_name: String,
    },
    /// The federation needs a newer release of the app. The phone is cut off until it has that.
    TooOld,
    /// Her computer is off, or on again. One relay can fake it, so raise a notification only if she is `watched`.
    Computer {
        organizer: u32,
        organizer_name: String,
        off_since_ms: Option<u64>,
        watched: bool,
    },
    /// The federation changes to this pace. Ask the member, and call `agree`.
    PaceQuestion {
        pace: Pace,
    },
    /// The federation changes to this pace, and the phone has chosen a way to read on. Tell the member.
    PaceNotice {
        pace: Pace,
    },
}

impl Event {
    /// `None` for what a member has no use for.
    pub(crate) fn of(event: phone::Event) -> Option<Self> {
        use phone::Event::*;
        let silent = matches!(event, Silent(_));
        Some(match event {
            Shown(entry) | Silent(entry) => Self::Shown {
                alert: entry.alert.into(),
                expired: entry.expired,
                corrected_by: entry.corrected_by.map(|id| id.0),
                lacks_original: entry.lacks_original,
                original_may_follow: entry.original_may_follow,
                shared: entry.shared,
                silent,
                repeat: entry.repeat,
            },
            Enrolment {
                organizer,
                organizer_name,
                enrolment,
            } => Self::Enrolment {
                organizer: organizer.0,
                organizer_name,
                enrolment,
            },
            Revoked {
                organizer,
                organizer_name,
            } => Self::Revoked {
                organizer: organizer.0,
                organizer_name,
            },
            Unreadable {
                organizer,
                organizer_name,
            } => Self::Unreadable {
                organizer: organizer.0,
                organizer_name,
            },
            Computer {
                organizer,
                organizer_name,
                off_since_ms,
                watched,
            } => Self::Computer {
                organizer: organizer.0,
                organizer_name,
                off_since_ms,
                watched,
            },
            PaceQuestion(pace) => Self::PaceQuestion { pace },
            PaceNotice(pace) => Self::PaceNotice { pace },
            CannotStore { cause } => Self::CannotStore { cause },
            Stored => Self::Stored,
            WrongClock { ahead_ms } => Self::WrongClock { ahead_ms },
            Current => Self::Current,
            CutOff => Self::CutOff,
            TooOld => Self::TooOld,
            Pruned(pages) => Self::Pruned {
                pages: pages.end - pages.start,
            },
            Overflow => Self::Overflow,
            Fork(phone::Fork { held, offered, .. }) => Self::Fork { held, offered },
            Page(_) | Switched { .. } | Directory(_) => return None,
        })
    }
}

impl From<Reads> for Options {
    fn from(reads: Reads) -> Self {
        let (reads, cache) = match reads {
            Reads::Whole => (phone::Reads::Stream, None),
            Reads::Cache { url } => (phone::Reads::Poll, Some(url)),
            Reads::Doze { every_seconds } => {
                let every = Duration::from_secs(every_seconds.max(1).into());
                (phone::Reads::Doze { every }, None)
            }
            Reads::LightDoze { every_seconds } => {
                let every = Duration::from_secs(every_seconds.into());
                (phone::Reads::Light(Light::dozing(every)), None)
            }
            Reads::Light => (phone::Reads::Light(Light::default()), None),
        };
        Self { reads, cache }
    }
}

impl From<phone::Alert> for Alert {
    fn from(alert: phone::Alert) -> Self {
        Self {
            organizer: alert.organizer.0,
            organizer_name: alert.organizer_name,
            id: alert.id.0,
            enrolment: alert.enrolment,
            person: alert.person,
            kind: alert.kind,
            urgent: alert.urgent,
            published_ms: alert.published_ms,
            sent_ms: alert.sent_ms,
            expires_ms: alert.expires_ms,
            corrects: alert.corrects.map(|id| id.0),
            text: alert.text,
            passed_on: alert.passed_on.map(|it| PassedOn {
                writer: it.writer.0,
                writer_name: it.writer_name,
            }),
        }
    }
}

impl From<phone::InboxEntry> for InboxEntry {
    fn from(entry: phone::InboxEntry) -> Self {
        Self {
            alert: entry.alert.into(),
            expired: entry.expired,
            corrected_by: entry.corrected_by.map(|id| id.0),
            lacks_original: entry.lacks_original,
            original_may_follow: entry.original_may_follow,
            shared: entry.shared,
            owner: entry.owner,
            also_from: Vec::from_iter(entry.also_from.into_iter().map(|it| AlsoFrom {
                organizer: it.organizer.0,
                organizer_name: it.organizer_name,
            })),
        }
    }
}

impl From<phone::Left> for Left {
    fn from(phone::Left { person, code, .. }: phone::Left) -> Self {
        Self { person, code }
    }
}

impl From<phone::Preferences> for Preferences {
    fn from(set: phone::Preferences) -> Self {
        Self {
            muted: set.muted,
            quiet_hours: set.quiet_hours.map(|hours| hours.to_string()),
            keep_ms: set.keep_ms,
            proxy: set.proxy,
        }
    }
}

impl TryFrom<Preferences> for phone::Preferences {
    type Error = phone::Error;

    fn try_from(set: Preferences) -> Result<Self, phone::Error> {
        Ok(Self {
            muted: set.muted,
            quiet_hours: set.quiet_hours.map(|hours| hours.parse()).transpose()?,
            keep_ms: set.keep_ms,
            proxy: set.proxy,
        })
    }
}

impl From<phone::Status> for Status {
    fn from(status: phone::Status) -> Self {
        let organizer = |it: phone::OrganizerStatus| Organizer {
            id: it.id.0,
            name: it.name,
            standing: it.state,
            people: it.people,
            enrolments: it.enrolments,
            superseded: it.superseded,
            off_since_ms: it.off_since_ms,
            watched: it.watched,
            left: it.left.into_iter().map(Into::into).collect(),
        };
        Self {
            healthy: status.is_healthy(),
            clock_ahead_ms: status.clock_ahead_ms,
            repairs: status.repairs,
            damaged: status.damaged,
            federation: status.federation,
            bucket: status.bucket.0,
            as_of_ms: status.as_of_ms,
            cut_off: status.cut_off,
            too_old: status.too_old,
            pace: status.pace,
            pruned_pages: status.pruned_pages,
            overflowed: status.overflowed,
            forked: !status.forked_pages.is_empty(),
            shared: status.shared,
            organizers: status.organizers.into_iter().map(organizer).collect(),
        }
    }
}
