//! A column that is ready to offer, and what its place in the order of service can depend on.

use crate::AlertId;

/// The order within one organizer's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Express,
    Urgent,
    Bulk,
}

/// What a column is for, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// It is the [mark](crate::Mark) of a restore.
    Mark,
    /// Someone is waiting for it to see an alert.
    Show,
    /// Own records of members whom a cohort's record reaches first.
    Follow,
    /// It delivers a cohort's key.
    Key,
}

impl Role {
    pub(crate) fn is_of_alert(self) -> bool {
        matches!(self, Self::Show | Self::Follow)
    }
}

/// One copy of a packed column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PackedId {
    pub(crate) packed: u64,
    pub(crate) copy: u64,
}

/// A signed and masked column.
#[derive(Debug)]
pub struct PackedColumn {
    pub id: PackedId,
    /// Those that have a part in it. For a key, the id that it was pushed with.
    pub alerts: Vec<AlertId>,
    /// Those of the most pressing alert in it.
    pub role: Role,
    pub priority: Priority,
    /// The notifications that it brings in its role. Columns that are no use apart share theirs.
    pub worth: f32,
    /// The send time of its oldest alert.
    pub since_ms: u64,
    pub column: Vec<u8>,
}
