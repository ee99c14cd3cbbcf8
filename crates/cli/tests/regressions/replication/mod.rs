//! Shards under faults.

mod cuts;
mod learner;
mod newcomer;
mod old_image;
mod stalls;
