//! Bugs that tests switch on, to show that they would notice them. No other build has the switch.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bug {
    /// Values are taken without a look at their hashes.
    UncheckedValues,
    /// A product's terms are sent without their masks.
    UnmaskedTerms,
    /// The page keeps the order of rank.
    UnshuffledPage,
    /// Only the public order breaks ties.
    PublicTies,
    /// An offer counts only if all four seats report it.
    UnanimousCount,
    /// The seats do not compare which two pieces of an offer they use.
    UnconfirmedPieces,
    /// An organizer may use all her listed lanes.
    UncutLanes,
    /// A class is whatever byte the agent sent.
    UnboundedClass,
}

#[cfg(not(test))]
pub(crate) const fn has(_: Bug) -> bool {
    false
}

#[cfg(test)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

#[cfg(test)]
pub(crate) fn has(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Asserts that `test` passes as the code is, and fails with `bug`.
#[cfg(test)]
pub(crate) fn catches(bug: Bug, test: fn()) {
    test();
    PLANTED.set(Some(bug));
    let outcome = std::panic::catch_unwind(test);
    PLANTED.set(None);
    assert!(outcome.is_err(), "the test is blind to {bug:?}");
}
