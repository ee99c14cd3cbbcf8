//! Ways to give a column a class.

use lantern_notification::{PackedColumn, Priority, Role};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Order {
    Random,
    /// Showing before following, and nothing else.
    Role,
    Worth,
    Age,
    /// As `lantern-sending` has it.
    Product,
}

impl Order {
    pub fn class(self, draft: &PackedColumn, now_ms: u64) -> u8 {
        let waited_s = now_ms.saturating_sub(draft.since_ms) as f32 / 1000.0;
        let follows = draft.role != Role::Show;
        let gained = match self {
            Self::Random => 0.0,
            Self::Role => f32::from(!follows),
            Self::Worth | Self::Age if follows => 0.0,
            Self::Worth => 2.0 + 2.0 * draft.worth.log2(),
            Self::Age => 1.0 + waited_s / 15.0,
            Self::Product => {
                let start = if follows { -6.0 } else { 2.0 };
                let age_s = waited_s + f32::from(draft.priority != Priority::Bulk) * 120.0;
                start + 3.0 * (1.0 + age_s / 20.0).log2() + draft.worth.clamp(0.25, 4.0).log2()
            }
        };
        13 - (gained as u8).min(12)
    }
}
