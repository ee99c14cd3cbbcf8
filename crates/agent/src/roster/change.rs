//! Changes to the roster, and what is said of them afterwards.

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use super::person::Person;
use super::roles::Roles;

/// One step of an import, once any change of name has been decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Adds a person or replaces her details. Her phone and any opt-out are kept.
    Put(Person),
    /// The id is now someone else's, who inherits no phone, invitation, opt-out or unsent alert.
    Replace(Person),
    OptOut(String),
    Remove(String),
    /// As `Put`, for someone whose id changes to one that is free.
    Move {
        from: String,
        person: Person,
    },
    /// What headings stand for from now on.
    Roles(Roles),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upserted {
    pub added: u64,
    pub updated: u64,
    pub unchanged: u64,
    /// Alerts that are still to go, and keep other values than this gave.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub differing: Option<Differing>,
}

impl std::ops::AddAssign for Upserted {
    fn add_assign(&mut self, more: Self) {
        self.added += more.added;
        self.updated += more.updated;
        self.unchanged += more.unchanged;
    }
}

/// Alerts that are still to go, and that have other values than a change gave, or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Differing {
    /// The oldest of them.
    pub alert: AlertId,
    pub alerts: u64,
    pub people: u64,
}
