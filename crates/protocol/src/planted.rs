//! Flaws that the simulation switches on in the real code, to show that its tests would notice them.
//!
//! Only the `planted` feature has the switch, and only tests and examples ask for that feature.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An organizer may use all but four of a page's columns.
    WideLanes,
    /// A helper takes any replica's duty until the offer time, and tells no other candidate.
    RivalCommittees,
    /// Replicas keep a leader that publishes nothing.
    KeepsIdleLeader,
    /// Replicas take a round however long its leader has held it.
    TakesHeldRounds,
    /// Relays begin every round with no regard to those under way, and give a slow one no extra time.
    Unthrottled,
    /// Only a part of that: relays never vote to skip a round for their own sake.
    NeverSkips,
    /// An agent gives a leader three offers past the last that was published, and then one in ten.
    Credit,
    /// An agent offers whatever is unsaved in every round.
    TriesEveryRound,
    /// An agent takes a relay's word that a round failed for a signed page without her columns.
    BelievesAborts,
    /// An agent answers one helper's invite.
    TrustsOneHelper,
    /// An agent hears receipts only from a shard's first replica.
    HearsOneReplica,
    /// An offer goes later if it has a real column.
    SlowWhenBusy,
}

impl Flaw {
    /// Together, the rules of release 0.3.0.
    pub const RELEASE_0_3: &[Self] = &[
        Self::WideLanes,
        Self::RivalCommittees,
        Self::KeepsIdleLeader,
        Self::TakesHeldRounds,
        Self::Credit,
        Self::TriesEveryRound,
    ];

    #[cfg(not(feature = "planted"))]
    pub const fn is_planted(self) -> bool {
        false
    }

    #[cfg(feature = "planted")]
    pub fn is_planted(self) -> bool {
        PLANTED.with_borrow(|planted| planted.contains(&self))
    }
}

#[cfg(feature = "planted")]
thread_local!(static PLANTED: std::cell::RefCell<Vec<Flaw>> = const { std::cell::RefCell::new(Vec::new()) });

/// Runs `test` with these flaws, and no others, in all the code that this thread runs.
#[cfg(feature = "planted")]
pub fn with<T>(flaws: &[Flaw], test: impl FnOnce() -> T) -> T {
    let before = PLANTED.replace(flaws.to_vec());
    let outcome = test();
    PLANTED.set(before);
    outcome
}
