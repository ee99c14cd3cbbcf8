//! How long a phone waits. Every wait that no relay's promise fixes is one of these few.

/// What a dial with no sign of life, or a guess that another may follow, has to itself.
pub(super) const HEAD_START_MS: u64 = 700;
/// A replica that is there, on a link with room, does its next step within this. One lost packet fits.
pub(super) const PROMPT_MS: u64 = 1500;
/// The same for its first keys, if she may be one of a crowd.
pub(super) const ENTRY_MS: u64 = 3200;
/// The promise. For so long a fault is news, and what may be needed again is kept.
pub(super) const RECENT_MS: u64 = 10_000;
/// What something gets once haste would not help, as in a queue or on a slow link.
pub(in crate::reader) const PATIENT_MS: u64 = 30_000;
/// The longest that anything holds her which two liars could have made up.
pub(super) const HELD_MS: u64 = 60_000;
