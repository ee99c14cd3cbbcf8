//! What decides the order in which a channel's work goes.

/// The order within one organizer's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Express,
    Urgent,
    Bulk,
}

/// The order among work of one role and priority. What has the same place goes in order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// A long text has a later one than the short ones that may pass it.
    pub wave: u32,
    pub nth: u32,
}

impl Place {
    pub const LAST: Self = Self {
        wave: u32::MAX,
        nth: u32::MAX,
    };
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
