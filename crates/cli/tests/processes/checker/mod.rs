//! The commands that `lantern` hands to `lantern-testbed`.

mod check;
mod replay;
