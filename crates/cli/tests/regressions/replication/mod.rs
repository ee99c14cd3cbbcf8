//! Shards under faults.

mod cuts;
mod learner;
mod old_image;
mod stalls;
