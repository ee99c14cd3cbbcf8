//! Shards under faults.
