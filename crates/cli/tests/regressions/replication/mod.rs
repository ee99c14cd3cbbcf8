//! Shards under faults.

mod stalls;
