//! What an organizer must see and decide before a restored agent sends anything.

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use crate::outbox::alert::AlertStatus;
use crate::roster::person::Identified;

/// What no backup can know of, and must be put right before anything is sent.
pub(crate) const REDO: [&str; 5] = [
    "Cut off again any phone that you cut off or replaced after the backup.",
    "Remove again anyone whom you removed after the backup, and opt out again anyone who opted out.",
    "Import your latest list, and change again any groups that you changed by hand.",
    "Remove again any login that you removed after the backup.",
    "Cancel any open alert that you cancelled, edited or corrected after the backup.",
];

/// The same where nothing says since when, as after a write that the disk lost.
pub(crate) const CHECK: [&str; 5] = [
    "Check that any phone that you cut off or replaced lately still is. If not, cut it off again.",
    "Check that anyone whom you removed lately is gone, and that anyone who opted out still is.",
    "Import your latest list, and check any groups that you changed by hand.",
    "Check that any login that you removed lately is gone.",
    "Check the text of each open alert, and cancel any that is out of date.",
];

/// What an agent refuses until it has been reviewed.
pub(crate) const AFTERWARDS: [&str; 4] = [
    "Invite again anyone whose enrolment is missing, and the owners of the phones that you cut off.",
    "Write again any alert, edit or correction that is missing. A sent alert that is missing can \
     no longer be corrected, so send a new one.",
    "Name your deputies again. If you removed one, and this device has had no new key since, run \
     `lantern org new-key`.",
    "Renew the token of each script that you still use, and give the script its new secret.",
];

pub(crate) const NO_PROXY: &str = "No proxy is stored, so once you confirm, relays see this \
    computer's address. If you have used one since, start again with `--proxy` first.";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    /// `None` after a write that the disk lost, and for a backup or copy that does not say.
    pub backup_ms: Option<u64>,
    /// What to do before confirming, since overdue alerts go at once.
    pub redo: Vec<String>,
    pub afterwards: Vec<String>,
    /// The first of the alerts that were open.
    pub alerts: Vec<AlertStatus>,
    pub alerts_total: u64,
    /// The edits and corrections that were written offline before the machine restarted. Nothing can tell
    /// whether another copy's came later. To send one makes it the last word, so `other_alerts` cannot.
    pub undated: Vec<AlertId>,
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
