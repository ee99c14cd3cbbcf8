//! Alerts, as callers give and get them.

use lantern_notification::{AlertId, Credit, Kind};
use serde::{Deserialize, Serialize};

use super::audience::Audience;
use super::texts::Texts;
use super::unreached::Unreached;
use crate::error::{Affected, Refusal};
use crate::roster::person::Named;
use crate::roster::values::Tally;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Draft {
    /// Sending twice with one idempotency key sends once.
    pub key: Option<String>,
    /// The key was made for this very call, so no restore can have forgotten it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub new_key: bool,
    /// When a correction was first written, by its caller. One that is handed in again after a restore then
    /// keeps its place among the versions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub written_ms: Option<u64>,
    /// Looked up when the alert is sent.
    #[serde(skip_serializing_if = "Audience::is_unset")]
    pub to: Audience,
    /// If none, that of the alert that it corrects or edits, or else safety.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<Kind>,
    /// Goes ahead of this organizer's other alerts.
    pub urgent: bool,
    /// For everyone whom `texts` gives no other.
    pub text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub texts: Option<Texts>,
    /// Whether `{{name}}`, `{{id}}` and `{{FIELD}}` in the text are filled in for each person.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub merge: bool,
    /// Its request said `"merge": false`, and did not just leave that out.
    #[serde(skip)]
    pub is_literal: bool,
    /// An edit or a correction otherwise merges the values that the alert was confirmed with.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub new_values: bool,
    /// Asks the organizers who follow her to pass it on. A correction does anyway, once a marked version is saved for one of them.
    pub pass_on: bool,
    /// It is another organizer's, which this agent passes on. No request can say so.
    #[serde(skip)]
    pub passes_on: Option<Credit>,
    /// When to send, if not now.
    pub send_ms: Option<u64>,
    pub expires_ms: Option<u64>,
    /// The same two times as waits from now, so that a keyed repeat is the same draft.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub send_in_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in_ms: Option<u64>,
    /// An edit or a correction otherwise takes over the expiry of an open alert.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub never_expires: bool,
    pub corrects: Option<AlertId>,
    /// The newest version of that alert that its author has seen. A later one refuses it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seen: Option<AlertId>,
    /// A preview's `plan`. If it would now go to others, or give someone another text, it is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confirm: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    pub alert: AlertId,
    pub recipients: u64,
    /// The idempotency key had been used, so nothing new was queued.
    pub repeat: bool,
    /// For a repeat whose alert has been erased, whether that was saved for everyone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was_saved: Option<bool>,
    /// What the draft names that leads to no recipient.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreached: Vec<Unreached>,
    /// It is marked as one to pass on, whether or not the draft said so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pass_on: bool,
    /// As in a [preview](Preview::languages_passed_on).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub languages_passed_on: Vec<String>,
}

/// No state says delivered or read: a phone never answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Scheduled,
    Queued,
    /// For every recipient.
    Saved,
    Expired,
    Cancelled,
    /// A correction goes in its place.
    Replaced,
    /// Nobody was left to send it to, as when its group has been renamed or emptied.
    NoRecipients,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertStatus {
    pub alert: AlertId,
    pub state: State,
    pub saved: u64,
    pub recipients: u64,
    /// Recipients whose text cannot be made. Each goes once she is released.
    pub held: Option<Affected>,
    /// A release that confirms this is refused if those people, or their values, may have changed.
    pub release_plan: Option<String>,
    /// People who were removed, cut off or opted out before it was saved for them.
    pub dropped: u64,
    /// It has ended, and more than `saved` may have it.
    pub unsure: bool,
    /// How many more.
    pub may_have: u64,
    pub to: Audience,
    /// The same by uids, with only the first 1,000 of a plain list.
    pub to_uids: Audience,
    /// Equal for alerts that name the same people, groups and values in the same order, whatever their ids.
    pub to_hash: String,
    pub kind: Kind,
    pub urgent: bool,
    pub express: bool,
    pub text: String,
    pub texts: Option<Texts>,
    /// With `texts`, how many get each of them, and last how many get `text`.
    pub readers: Vec<u64>,
    /// The groups, fields and values that it names and that nobody has, or had when it started.
    pub missing: Vec<String>,
    pub merge: bool,
    /// It is marked as one to pass on.
    #[serde(default)]
    pub pass_on: bool,
    /// A follower may have a marked version of it, so any correction must be marked too.
    #[serde(default)]
    pub corrections_pass_on: bool,
    /// It is another organizer's, which this agent passes on.
    #[serde(default)]
    pub passes_on: Option<Credit>,
    pub send_ms: u64,
    pub expires_ms: Option<u64>,
    pub started_ms: Option<u64>,
    /// While it is queued: about when the last of it will be offered, if rounds run and pages have room.
    pub expected_ms: Option<u64>,
    /// It is scheduled, and after a handover waits to be renewed or cancelled.
    pub slowed: bool,
    /// It is `slowed` because the login that wrote it has been removed.
    #[serde(default)]
    pub login_removed: bool,
    /// When it really went.
    pub first_saved_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    pub corrects: Option<AlertId>,
    /// What took its place, or else its next correction that was not given up unsent.
    pub correction: Option<AlertId>,
    /// Its next correction that is saved for anyone who has it.
    pub corrected_by: Option<AlertId>,
    /// Once a correction has been written, how many may have this and have no later version saved.
    pub uncorrected: u64,
    /// The last in the line of its corrections that was not given up unsent, or else itself.
    pub last_word: AlertId,
    /// What a correction for the same people starts from. `None` if a version for others took its place.
    pub to_correct: Option<AlertId>,
    /// The newest version in its series of corrections, if it is in one.
    pub latest: Option<AlertId>,
    /// The login that sent it, unless that was the agent's own passphrase or its token.
    pub sent_by: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AlertsQuery {
    /// The `next` of the page before.
    pub before: Option<u32>,
    pub limit: usize,
    /// Only those that are scheduled or queued.
    pub open: bool,
    /// Only the 20 that ended last.
    pub lately: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlertsPage {
    /// Newest first.
    pub alerts: Vec<AlertStatus>,
    pub next: Option<u32>,
}

/// How much a preview is to list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shown {
    /// How many recipients to name.
    pub people: usize,
    /// The `next` of the page before.
    pub from: u32,
    /// How many of a field's commonest values to count.
    pub values: usize,
}

/// What sending a draft would do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub recipients: u64,
    /// Its fields would be filled in, whether or not the draft said so.
    #[serde(default)]
    pub merge: bool,
    /// It would be marked as one to pass on.
    #[serde(default)]
    pub pass_on: bool,
    /// The values whose texts followers get besides its own. No other text leaves her roster.
    #[serde(default)]
    pub languages_passed_on: Vec<String>,
    /// The organizers' agents that are enrolled to follow her, and those of them who are among the recipients.
    #[serde(default)]
    pub followers: u64,
    #[serde(default)]
    pub followers_reached: u64,
    /// Changes with who would get which text.
    pub plan: String,
    /// The page of recipients that was asked for.
    pub people: Vec<Named>,
    pub next: Option<u32>,
    /// People in the audience who cannot get it.
    pub not_enrolled: u64,
    /// Those of them who have opted out.
    pub opted_out: u64,
    /// Enrolled people whom a mix takes in, and then filters or leaves out.
    pub left_out: u64,
    /// What the draft names that leads to no recipient.
    pub unreached: Vec<Unreached>,
    /// Why it would not be accepted just now, and the same in words.
    pub refusal: Option<Refusal>,
    pub error: Option<String>,
    /// For each of a mix's filters.
    pub unmatched: Vec<Unmatched>,
    /// With `texts`, one for each of them, and last one for everyone else.
    pub texts: Vec<TextPreview>,
    /// For an edit or a correction, the recipients for whom the alert's values lack one, and those for whom
    /// one is not today's.
    pub held: Option<Affected>,
    pub differing: Option<Affected>,
    /// The text as the first recipient would see it.
    pub sample: String,
    /// Of the longest text, with its merge fields filled in.
    pub text_bytes: usize,
    /// Until the last notification is saved, behind what she has queued. `None` while something
    /// holds it up.
    pub estimated_ms: Option<u64>,
    /// Alerts that are not queued yet may go first, and it then takes longer than that.
    pub yields: bool,
    /// The recipients to whom nothing is going just now.
    pub delayed: u64,
    pub send_ms: u64,
    pub expires_ms: Option<u64>,
    /// For a correction, how many are still due the original and would get this in its place.
    pub in_place: u64,
    /// For a correction, how many may have the original and would not get this.
    pub uncorrected: u64,
    /// The idempotency key has been used for this draft, so nothing new would be queued.
    pub repeat: bool,
    /// Notifications already in this outbox.
    pub queued: u64,
}

/// Who would get one of an alert's texts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextPreview {
    pub recipients: u64,
    /// The commonest that they have.
    pub values: Vec<Tally>,
    pub sample: String,
    pub text_bytes: usize,
}

/// The commonest values of those whom a filter would drop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmatched {
    pub field: String,
    pub values: Vec<Tally>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// After a crash, the last second's events may come again.
    Saved {
        alert: AlertId,
        people: Vec<String>,
        at_ms: u64,
    },
    Ended {
        alert: AlertId,
        state: State,
    },
}

impl Draft {
    /// Its kind, leaving aside any original.
    pub(super) fn own_kind(&self) -> Kind {
        self.kind.unwrap_or(Kind::Safety)
    }
}

impl Default for Shown {
    fn default() -> Self {
        Self {
            people: 0,
            from: 0,
            values: 20,
        }
    }
}

impl Default for AlertsQuery {
    fn default() -> Self {
        Self {
            before: None,
            limit: 100,
            open: false,
            lately: false,
        }
    }
}

impl State {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Scheduled | Self::Queued)
    }
}
