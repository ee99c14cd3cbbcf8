//! Bugs that a test can switch on for its own thread, to show that the simulation catches them.
//! This module exists only in test builds.

use std::cell::Cell;

use crate::recovery::{Floor, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bug {
    /// A starting replica believes its own disk, as textbook Raft does. It also signs at once, so the
    /// run to compare it with is one with [`Bug::SignsAtOnce`].
    TrustsItsDisk,
    /// Votes and acknowledgements still count after their sender has restarted.
    CountsForgottenPromises,
    /// A replica signs whatever its leader calls committed.
    SignsAtOnce,
    /// Any peer may unseat a leader at any time, as in textbook Raft.
    BelievesAnyTerm,
    /// As [`Bug::BelievesAnyTerm`], and a leader's word is enough to drop a locked page.
    DropsLocks,
    /// As [`Bug::BelievesAnyTerm`], and a replica signs without waiting for the others' locks.
    SignsOnItsOwnLock,
    /// A replica goes on from a leader's certified page that does not follow its own.
    JoinsAnotherHistory,
}

thread_local! {
    pub(crate) static BUG: Cell<Option<Bug>> = const { Cell::new(None) };
}

pub(crate) fn has(bug: Bug) -> bool {
    let implied = match BUG.get() {
        // The witnesses would hide most of what a forgetful replica does.
        Some(Bug::TrustsItsDisk) => Some(Bug::SignsAtOnce),
        Some(Bug::DropsLocks | Bug::SignsOnItsOwnLock) => Some(Bug::BelievesAnyTerm),
        _ => None,
    };
    BUG.get() == Some(bug) || implied == Some(bug)
}

pub(crate) fn floor(surveyed: Option<Floor>, own: &Report) -> Option<Floor> {
    match has(Bug::TrustsItsDisk) {
        true => Some(Floor {
            term: own.term,
            last: own.last,
            is_doubtful: false,
        }),
        false => surveyed,
    }
}
