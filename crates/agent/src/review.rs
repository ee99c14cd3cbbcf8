//! What an organizer must see and decide before a restored agent sends anything.

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use crate::outbox::alert::AlertStatus;
use crate::roster::person::Identified;

/// What no backup can know of.
pub(crate) const REDO: [&str; 5] = [
    "Remove again anyone whom you removed after the backup, and opt out again anyone who opted out.",
    "Cut off again any phone that you cut off or replaced after the backup, and invite its owner again.",
    "Invite again anyone who enrolled after the backup, and import your latest list.",
    "Remove again any login that you removed after the backup. If she was a deputy, and this \
     device has had no new key since, run `lantern org new-key` after this review.",
    "Write again any alert that you scheduled, edited or corrected after the backup. Alerts sent \
     since then can no longer be corrected, so send a new one.",
];

/// The same where nothing says since when, as after a write that the disk lost.
pub(crate) const CHECK: [&str; 5] = [
    "Check that anyone whom you removed lately is gone, and that anyone who opted out still is.",
    "Check that any phone that you cut off or replaced lately still is. If not, cut it off again, \
     and invite its owner again.",
    "Check that those who enrolled lately still are, and import your latest list.",
    "Check that any login that you removed lately is gone.",
    "Check the text of each open alert, and write again any that is missing or out of date. A sent \
     alert that is missing can no longer be corrected, so send a new one.",
];

pub(crate) const NO_PROXY: &str = "No proxy is stored, so once you confirm, relays see this \
    computer's address. If you have used one since, start again with `--proxy` first.";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    /// `None` after a write that the disk lost, and for a backup or copy that does not say.
    pub backup_ms: Option<u64>,
    pub redo: Vec<String>,
    /// The first of the alerts that were open.
    pub alerts: Vec<AlertStatus>,
    pub alerts_total: u64,
    /// The first of those whose invitations were unanswered.
    pub invitations: Vec<Identified>,
    pub invitations_total: u64,
}

/// It must cover every open alert and unanswered invitation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Decisions {
    pub send: Vec<AlertId>,
    pub cancel: Vec<AlertId>,
    pub other_alerts: Option<AlertDecision>,
    /// People's ids or uids.
    pub keep: Vec<String>,
    pub withdraw: Vec<String>,
    pub other_invitations: Option<InvitationDecision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertDecision {
    Send,
    Cancel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvitationDecision {
    Keep,
    Withdraw,
}
