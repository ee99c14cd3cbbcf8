//! A relay's decisions about subscriptions. No I/O: time and pages come from a [`Replica`], inputs are
//! named `handle_*` and outputs `poll`.
//!
//! The [`Front`] talks to phones, passes their sealed shares on and adds up the answers. The [`Partner`]
//! holds shares and has [`Job`]s compute answers. A front treats its own relay as one more partner, so
//! it never holds an open share. docs/subscriptions.md has the frames and the limits.
//!
//! Nothing here depends on what a share selects, or on what is real.

mod front;
pub mod limits;
mod partner;
mod replica;
mod slots;

pub use front::{CallerId, Cost, Counts, FairQueue, Front, Output, PhoneId};
pub use partner::{Again, Done, Job, Lane, Partner, Prepared, QuestionStore};
pub use replica::{Now, Replica, fellow_replicas};
pub use slots::Slots;
