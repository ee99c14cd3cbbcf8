//! What decides the order in which a channel's work goes.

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
    /// It repeats a run that phones have most likely shown, but that spanned pages with no receipt.
    Repeat,
    /// It delivers a cohort's key.
    Key,
}

impl Role {
    pub(crate) fn is_of_alert(self) -> bool {
        matches!(self, Self::Show | Self::Follow | Self::Repeat)
    }
}
