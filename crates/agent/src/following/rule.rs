//! Rules for passing alerts on, and what comes of them, as callers give and get them.

use lantern_notification::{AlertId, Kind, Variant};
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::roster::naming::{Name, Names};

/// Each costs the agent a search of every page, and her a decision.
pub const MOST_DESKS: usize = 16;
/// The agent remembers twice as many of a desk's alerts.
pub const MOST_PER_HOUR: u32 = 500;

/// What is done with the alerts that one desk marks to be passed on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rule {
    pub kinds: Vec<Kind>,
    /// `None` for everyone.
    pub group: Option<String>,
    /// Each alert waits for her, and so does each correction.
    pub approve: bool,
    /// An alert waits for her if so many have gone by themselves within an hour of it. Corrections do not count.
    pub per_hour: u32,
    /// The field of her roster that holds people's languages, if not the one that the roster takes for that.
    pub language_field: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Following {
    /// The agent has read every page up to now. Otherwise alerts may have come that it has not got.
    pub is_current: bool,
    /// It has read all that was saved by this time.
    pub as_of_ms: Option<u64>,
    /// Pages that relays dropped before the agent read them. They may have held alerts.
    pub pruned_pages: u64,
    pub desks: Vec<Desk>,
    /// Oldest first.
    pub waiting: Vec<Incoming>,
    /// The latest that no longer wait, newest first.
    pub recent: Vec<Incoming>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Desk {
    pub desk: OrganizerId,
    pub name: String,
    pub rule: Rule,
    pub standing: Standing,
    /// Why its alerts cannot come or cannot be passed on, in words.
    pub trouble: Option<String>,
    /// The field by which her members get their languages now. With none, all get the desk's main text.
    pub languages_by: Option<String>,
    /// Until the desk has accepted it. The agent posts it to the relays by itself.
    pub reply: Option<String>,
}

/// Whether a desk's alerts reach this agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// The desk has not been heard to accept the reply.
    Waiting,
    Active,
    /// The desk has restored a backup, or pages were lost, and it has not confirmed this agent since.
    Unconfirmed,
    /// It takes a new invitation.
    Ended,
    /// The federation no longer lists the desk.
    Revoked,
}

/// The newest version of an alert that a desk has marked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub desk: OrganizerId,
    pub desk_name: String,
    /// The desk's id for this version.
    pub alert: AlertId,
    pub fate: Fate,
    /// Why it waits for her. One that is open without this goes as soon as the agent can send.
    pub hold: Option<Hold>,
    /// Both in words.
    pub why: String,
    pub kind: Kind,
    pub urgent: bool,
    pub text: String,
    /// Its other languages, while it is open.
    pub variants: Vec<Variant>,
    pub is_correction: bool,
    /// The text of the version before, if that came too.
    pub earlier_text: Option<String>,
    pub published_ms: u64,
    pub expires_ms: Option<u64>,
    /// Her own alert, of this version or of the last that was passed on.
    pub passed_on_as: Option<AlertId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Open,
    PassedOn,
    Dropped,
    Expired,
    /// The key that signed it has left the directory.
    Revoked,
    /// Her rule leaves its kind out.
    OtherKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    Approval,
    Rate,
    /// She dropped an earlier version, or cancelled its copy before anyone had that.
    Dropped,
    /// The outbox would not take it, for this reason.
    Refused(String),
    /// It was published before she reviewed a restore, and she may have stopped it since the backup.
    Review,
}

/// What came of ending a rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unfollowed {
    /// They tell the desk. The agent posts them to the relays by itself.
    pub leave_codes: Vec<String>,
    /// Alerts that were waiting.
    pub dropped: u64,
}

impl Default for Rule {
    fn default() -> Self {
        Self {
            kinds: vec![Kind::Safety, Kind::Eviction, Kind::Vote],
            group: None,
            approve: false,
            per_hour: 10,
            language_field: None,
        }
    }
}

impl Names for Rule {
    fn names(&mut self) -> Vec<Name<'_>> {
        let group = self.group.as_mut().map(Name::Group);
        let field = self.language_field.as_mut().map(Name::Field);
        group.into_iter().chain(field).collect()
    }
}

impl Rule {
    pub fn check_limits(&self) -> Result<()> {
        let is_repeat = |(place, kind)| self.kinds[..place].contains(kind);
        Err(Error::Invalid(match () {
            () if self.kinds.is_empty() => "name at least one kind of alert to pass on".into(),
            () if self.kinds.iter().enumerate().any(is_repeat) => "name each kind once".into(),
            () if !(1..=MOST_PER_HOUR).contains(&self.per_hour) => {
                format!("the rate is from 1 to {MOST_PER_HOUR} alerts an hour")
            }
            () => return Ok(()),
        }))
    }
}
