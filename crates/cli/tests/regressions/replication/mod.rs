//! Shards under faults.

mod old_image;
mod stalls;
