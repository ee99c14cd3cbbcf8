//! The public settings of a privacy budget above zero.

use serde::{Deserialize, Serialize};

use crate::lanes::MIN_COLUMNS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// Thousandths of the ε that covers any 1,000 notifications over any window.
    pub epsilon_milli: u32,
    /// The ε that one organizer may spend in 30 days.
    pub cap_epsilon: u32,
    /// Columns in a page at rest.
    pub floor_pace: u16,
    /// At rest, a shard publishes once in this many rounds.
    pub floor_rounds: u16,
    /// Rounds between two noisy sums.
    pub sum_rounds: u16,
}

impl Budget {
    pub fn new(epsilon_milli: u32) -> Self {
        Self {
            epsilon_milli,
            cap_epsilon: 2000,
            floor_pace: MIN_COLUMNS,
            floor_rounds: 3,
            sum_rounds: 8,
        }
    }
}
