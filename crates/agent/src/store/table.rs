//! The kinds of row. Each has a number of its own for good, and the store knows no more of it.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::Error;

/// The high half of a row's place. Its number is the low half.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    Keys = 1,
    Directories = 2,
    Outages = 3,
    People = 4,
    Alerts = 5,
    Ledger = 6,
    FormerPhones = 7,
    Profile = 8,
    OpenAlerts = 9,
    RosterSummary = 10,
    Import = 11,
    Cohorts = 12,
    LostPhones = 13,
    Mark = 20,
    Series = 32,
    Inherited = 33,
    LedgerGap = 35,
    UsedKeys = 36,
    Restored = 37,
    Lately = 39,
    Roles = 40,
    FormerIds = 41,
    Renamings = 42,
    Snapshots = 44,
    SnapshotBlocks = 45,
    Language = 46,
    Outdated = 47,
    Travels = 48,
    UnknownIds = 49,
    CutOffs = 50,
    LeaveChecks = 51,
    Told = 52,
    Ratchet = 53,
    FormerBuckets = 54,
    Keyholders = 70,
    Orphans = 71,
    Tokens = 72,
    FormerKeys = 80,
    DropMarks = 81,
    CodeLog = 82,
    HeldReplies = 83,
    Upgraded = 84,
    Uptime = 90,
    Losses = 95,
    FollowingRules = 100,
    FollowingAlerts = 101,
    FollowingPhone = 102,
}

impl Table {
    pub(super) fn damage(self) -> Error {
        Error::Damaged(match self {
            Self::Keys => "the device's key",
            Self::Directories => "a directory",
            Self::Outages => "the list of outages",
            Self::People | Self::FormerPhones => "a person's entry",
            Self::Alerts | Self::UsedKeys | Self::UnknownIds => "an alert",
            Self::Snapshots | Self::SnapshotBlocks => "the values that an alert keeps",
            Self::Ledger | Self::LedgerGap => "the budget's ledger",
            Self::Profile | Self::Inherited | Self::Restored | Self::Upgraded => "the settings",
            Self::OpenAlerts | Self::Lately | Self::RosterSummary | Self::Mark => "an index",
            Self::Cohorts | Self::LostPhones => "an audience key",
            Self::Series | Self::Travels => "a series of corrections",
            Self::Ratchet => "the time of the keys",
            Self::Uptime => "the time of the machine's start",
            Self::Losses => "the list of lost pages",
            Self::Keyholders => "the list of deputies",
            Self::Orphans => "the list of removed logins' alerts",
            Self::Tokens => "a script's token",
            Self::FormerKeys => "the keys of earlier devices",
            Self::DropMarks | Self::CodeLog => "the list of codes that have come",
            Self::HeldReplies => "a reply that waits for a decision",
            Self::FollowingRules => "the rules for passing alerts on",
            Self::FollowingAlerts => "an alert from a desk",
            Self::FollowingPhone => "the keys for following desks",
            Self::Import => "an import",
            Self::CutOffs | Self::LeaveChecks | Self::Told | Self::FormerBuckets => {
                "a phone that was cut off"
            }
            Self::Roles => "the roles of columns",
            Self::Language => "the field for languages",
            Self::Outdated => "the list of outdated values",
            Self::Renamings => "the earlier names of groups",
            Self::FormerIds => "a person's earlier ids",
        })
    }

    pub(super) fn place(self, number: u32) -> i64 {
        *places(self as u8, number..=number).start()
    }
}

pub(crate) trait Row: Serialize + DeserializeOwned {
    const TABLE: Table;
}

/// Says in which table a type's rows are.
macro_rules! row {
    ($kind:ty, $table:ident) => {
        impl $crate::store::Row for $kind {
            const TABLE: $crate::store::Table = $crate::store::Table::$table;
        }
    };
}
pub(crate) use row;

pub(super) fn places(table: u8, numbers: RangeInclusive<u32>) -> RangeInclusive<i64> {
    let place = |number: &u32| i64::from(table) << 32 | i64::from(*number);
    place(numbers.start())..=place(numbers.end())
}
