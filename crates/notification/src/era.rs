//! The stretches of a shard's log in which keys only move forward.
//!
//! Keys follow the date, and a repair can take the date back to days whose keys are erased. So each
//! repair begins an era with a chain of its own, which nothing that void pages showed can have used up.

use lantern_protocol::{Directories, RecordFormat, Shard, SignedDirectory};

use crate::pair::{Day, RATCHET_MS};

/// How far past an upgrade the eras' secrets lie in the chain of enrolment. Until the upgrade both
/// sides erased that chain by the day, and under clocks that were ahead they went too far.
pub(crate) const HORIZON_DAYS: u16 = 366;

/// Later eras compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Era {
    pub(crate) number: u32,
    pub(crate) first_day: Day,
    /// No pair that was enrolled by this day has been moved past it.
    pub(crate) horizon: Day,
}

impl Era {
    /// Before record format 4, where the chain of enrolment gives the days' keys itself.
    pub const EARLY: Self = Self {
        number: 0,
        first_day: Day(0),
        horizon: Day(0),
    };
    /// Of a federation that was founded in record format 4, until its first repair.
    pub const FIRST: Self = Self {
        number: 1,
        ..Self::EARLY
    };

    /// That of the shard's pages which name this version.
    pub fn of(directories: &Directories, version: u32, shard: Shard) -> Self {
        let day = |it: &SignedDirectory| Day::at(it.settings.round_start_ms(it.activation));
        let versions = directories.iter().take(version as usize);
        let mut versions =
            versions.skip_while(|it| it.settings.record_format < RecordFormat::Revised);
        let first = match versions.next() {
            None => return Self::EARLY,
            Some(founding) if founding.version == 1 => Self::FIRST,
            Some(upgrade) => Self {
                first_day: day(upgrade),
                horizon: Day(day(upgrade).0.saturating_add(HORIZON_DAYS)),
                ..Self::FIRST
            },
        };
        let repairing = versions.filter(|it| it.repairs.iter().any(|it| it.shard == shard));
        repairing.fold(first, |before, repair| Self {
            number: before.number + 1,
            first_day: day(repair),
            ..before
        })
    }

    /// In a federation that was founded in this format, and has never been repaired.
    pub(crate) fn founding(format: RecordFormat) -> Self {
        match format < RecordFormat::Revised {
            true => Self::EARLY,
            false => Self::FIRST,
        }
    }

    pub fn number(self) -> u32 {
        self.number
    }

    /// A pair that was moved past the day which begins then, before the upgrade, has lost this era's keys.
    pub fn horizon_ms(self) -> u64 {
        u64::from(self.horizon.0) * RATCHET_MS
    }
}
