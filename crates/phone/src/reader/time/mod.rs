//! What time it is in the federation. The phone's own clock may be wrong, and any relay may lag.
//!
//! The [`timetable`] holds the answer. Whole reads learn it [`by_pages`], and subscriptions [`by_dates`].

pub(super) mod by_dates;
pub(super) mod by_pages;
pub(super) mod timetable;
