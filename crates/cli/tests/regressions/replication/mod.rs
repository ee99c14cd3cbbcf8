//! Shards under faults.

mod dropped;
mod old_image;
mod stalls;
