//! The phone library: follows one bucket, verifies it, and keeps a member's inbox.
//!
//! A running phone has two halves, each on a thread of its own. The `reader` decides every request from public data alone: it has
//! no access to the member's keys. It hands verified pages to the `keeper`, which scans them and
//! fills the inbox. Nothing flows back but a light reader's choice of columns, which its queries
//! hide, so nothing that a replica sees can depend on what was found.
//!
//! There is no async runtime. Only `net` opens sockets and only `store` touches the disk. Both halves
//! are free of I/O, so a [`SimulatedPhone`] runs them with neither thread.

mod buffered;
mod chain;
mod clock;
mod error;
mod handover;
mod keeper;
mod net;
mod options;
mod phone;
mod pool;
mod reader;
mod report;
mod simulated;
#[cfg(test)]
mod simulation;
mod store;
mod telling;
mod transport;
mod verdict;

pub use chain::VerifiedPage;
pub use error::{Error, Trouble};
pub use keeper::{
    Alert, EnrolmentState, EnrolmentStatus, Event, Fork, InboxEntry, Joined, Left, Member,
    OrganizerState, OrganizerStatus, Preferences, QuietHours, Status, Window,
};
pub use lantern_notification::{AlertId, Kind};
pub use net::{Client, ClientError, Control, EventLoop, Sockets, Waker};
pub use options::{Light, Options, Reads};
pub use phone::Phone;
pub use pool::Pool;
pub use simulated::SimulatedPhone;
pub use transport::{Connection, Head, Network, Piece, Request, Source};
