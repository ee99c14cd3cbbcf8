//! Which of a channel's alerts pass each other for their length. See journal/short-before-long.md.
//!
//! Equals go in *waves*, and the longer a text is, the later is its wave. Each alert that passes another
//! moves the waves of all that come after it on. So a long text lets only so much go by, and always ends.

use lantern_notification::Priority;

/// Texts of up to so many columns never pass each other.
const SHORT_COLUMNS: u32 = 2;
/// A text lets about this many times its own columns pass. The longest then still ends within a reader's look-back.
const PATIENCE: u32 = 2;
/// An express text that needs more turns than this would hold up short urgent ones.
const MOST_EXPRESS_TURNS: usize = 4;

/// One channel's.
#[derive(Default)]
pub(crate) struct Waves {
    /// The columns of the alerts that have passed another.
    passed: u32,
}

impl Waves {
    /// That of a text of so many columns that comes now. Texts of about one length keep their order.
    pub fn next(&self, columns: usize) -> u32 {
        let length = (columns as u32).next_power_of_two().max(SHORT_COLUMNS);
        self.passed.saturating_add(PATIENCE * length)
    }

    pub fn handle_passing(&mut self, columns: usize) {
        self.passed = self.passed.saturating_add(columns.max(1) as u32);
    }
}

/// That of an alert whose text takes so many columns, in a channel that gets `lanes` in a turn.
pub(crate) fn priority_of(priority: Priority, columns: usize, lanes: usize) -> Priority {
    match columns > MOST_EXPRESS_TURNS * lanes.max(1) {
        true => priority.max(Priority::Urgent),
        false => priority,
    }
}
