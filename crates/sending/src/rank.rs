//! The order of service among one organizer's columns.

use lantern_notification::{Priority, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Express,
    Urgent,
    Text,
    /// Own records that follow a cohort's.
    Following,
    Key,
}

impl Rank {
    pub(crate) const ALL: [Self; 5] = [
        Self::Express,
        Self::Urgent,
        Self::Text,
        Self::Following,
        Self::Key,
    ];

    pub fn of(role: Role, priority: Priority) -> Self {
        match (role, priority) {
            (Role::Mark, _) | (Role::Show, Priority::Express) => Self::Express,
            (Role::Show, Priority::Urgent) => Self::Urgent,
            (Role::Show, Priority::Bulk) => Self::Text,
            (Role::Follow, _) => Self::Following,
            (Role::Key, _) => Self::Key,
        }
    }

    pub(crate) fn priority(self) -> Priority {
        match self {
            Self::Express => Priority::Express,
            Self::Urgent => Priority::Urgent,
            _ => Priority::Bulk,
        }
    }
}
