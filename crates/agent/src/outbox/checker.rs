//! The roster, the outbox and the time, for all that reads them together.

use super::revision::Present;
use super::table::Outbox;
use super::waits::Basis;
use crate::roster::Roster;
use crate::store::Store;

/// All that a draft is checked against.
pub struct Checker<'a> {
    pub store: &'a Store,
    pub roster: &'a Roster,
    pub outbox: &'a Outbox,
    /// Waits are counted from it.
    pub now_ms: u64,
    /// What that rests on.
    pub basis: Basis,
    /// The time that is certain to have come.
    pub reached_ms: Option<u64>,
    /// Revisions are counted from it.
    pub present: Present,
}
