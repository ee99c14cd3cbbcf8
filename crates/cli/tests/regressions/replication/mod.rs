//! Shards under faults.

mod learner;
mod old_image;
mod stalls;
