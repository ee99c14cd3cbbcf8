//! The phone library: follows one bucket, verifies it, and keeps a member's inbox.
//!
//! A running phone is two threads. The reader decides every request from public data alone: it has
//! no access to the member's keys. It hands verified pages to the keeper, which scans them and
//! writes the inbox. Nothing flows back but a light reader's choice of columns, which its queries
//! hide, so nothing that a replica sees can depend on what was found.
//!
//! There is no async runtime. Only `net` opens sockets and only `database` touches the disk.

mod chain;
mod database;
mod digests;
mod error;
mod handover;
mod member;
mod net;
mod phone;
mod reader;
#[cfg(test)]
mod simulation;
mod state;
mod status;

pub use chain::VerifiedPage;
pub use error::{Error, Trouble};
pub use lantern_notification::{AlertId, Kind};
pub use member::{Alert, Member, Window};
pub use net::{Client, ClientError, Control};
pub use phone::{Options, Phone};
pub use reader::{Head, Light, Reads, Source};
pub use state::{Event, Fork};
pub use status::{InboxEntry, OrganizerStatus, Standing, Status};
