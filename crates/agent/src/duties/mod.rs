//! What the agent does: one job to a file.
//!
//! A duty reads or changes the [books](crate::books), and those that bear on sending take the
//! [dispatch](crate::dispatch) too. One that remembers something between calls has a type of its own,
//! which the worker holds. None knows of the worker, which runs them one at a time.

pub mod alerts;
pub mod backups;
pub mod codes;
pub mod deadlines;
pub mod editing;
pub mod erasing;
pub mod false_times;
pub mod following;
pub mod following_status;
mod forecast;
pub mod handover;
pub mod imports;
pub mod intake;
pub mod invitations;
pub mod logins;
pub mod losses;
pub mod mail_merge;
pub mod notices;
pub mod preview;
pub mod release;
pub mod repair;
pub mod review;
mod room;
pub mod scripts;
pub mod status;
pub mod tokens;
pub mod upkeep;
pub mod vetting;
mod waits;
