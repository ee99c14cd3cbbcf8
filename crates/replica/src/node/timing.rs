//! The times and windows that Raft runs on.

use std::ops::Range;

pub(crate) const TICK_MS: u64 = 50;
/// Appends on their way to one follower, each of up to [`CATCH_UP_BYTES`].
pub(super) const APPENDS_IN_FLIGHT: usize = 4;

/// How far a replica may trail and still count as level: entries are always in flight.
pub(super) const LEVEL_WITHIN: u64 = 2;

pub(super) const HEARTBEAT_TICKS: usize = 4;
/// All of a relay's shards beat together, so that two relays exchange one packet each way in this time.
pub(crate) const HEARTBEAT_MS: u64 = HEARTBEAT_TICKS as u64 * TICK_MS;
/// Silence for this long ends a leader's lease: three heartbeats, and one slow link.
pub(super) const ELECTION_TICKS: usize = 14;
/// Replicas stand in the directory's order, about two round trips apart, so votes seldom split.
pub(super) const RANK_TICKS: usize = 3;
/// Places in that order for replicas that should lead only if nobody else can.
pub(super) const RELUCTANT_RANKS: Range<usize> = 6..12;
pub(super) const MAX_ELECTION_TICKS: usize = ELECTION_TICKS + 1 + RELUCTANT_RANKS.end * RANK_TICKS;
/// A compaction takes two syncs, so this adds a sixteenth to the one sync of each round.
pub(crate) const COMPACT_EVERY: u64 = 32;
/// The most entries that may await their commit, and the most rounds their certificate.
pub(super) const MAX_UNCOMMITTED: u64 = 4;
pub(super) const MAX_UNCERTIFIED: u64 = 16;
