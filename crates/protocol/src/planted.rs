//! Flaws that the simulation switches on in the real code, to show that its tests would notice them.
//!
//! Only the `planted` feature has the switch, and only tests and examples ask for that feature.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Replicas keep a leader that publishes nothing.
    KeepsIdleLeader,
    /// Replicas take a round however long its leader has held it.
    TakesHeldRounds,
    /// An agent hears receipts only from a shard's first replica.
    HearsOneReplica,
    /// An offer goes later if it has a real column.
    SlowWhenBusy,
}

impl Flaw {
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
