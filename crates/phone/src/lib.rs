//! The phone library: follows one bucket, verifies it, and keeps a member's inbox.
//!
//! A running phone has two halves, each on a thread of its own. The `reader` decides every request from public data alone: it has
//! no access to the member's keys. It hands verified pages to the `keeper`, which scans them and
//! fills the inbox. Nothing flows back but the member's own acts,
//! so nothing that a replica sees can depend on what was found.
//!
//! Both halves are free of I/O, and build for WebAssembly. [`Phone`] is their native shell, which exists
//! only on Unix: `net` opens sockets, `store` touches the disk and `system_clock` reads the time. There is no
//! async runtime. A [`SimulatedPhone`] runs both halves with none of those, and `halves` offers
//! each by itself, for a browser.

// Only the native shell uses some of the core. The build for Unix finds what is dead.
#![cfg_attr(not(unix), allow(dead_code, unused_imports))]

mod buffered;
mod chain;
mod clock;
mod consent;
mod error;
mod halves;
#[cfg(unix)]
mod handover;
mod keeper;
mod lookup;
#[cfg(unix)]
mod net;
mod options;
#[cfg(unix)]
mod phone;
mod pool;
mod postbag;
mod reader;
mod report;
mod rows;
mod simulated;
#[cfg(test)]
mod simulation;
#[cfg(unix)]
mod store;
#[cfg(unix)]
mod system_clock;
#[cfg(unix)]
mod telling;
mod transport;
mod verdict;

pub use chain::VerifiedPage;
pub use consent::Choice;
pub use error::{Error, Trouble};
pub use halves::{Clocks, KeeperHalf, ReaderHalf, RowChanges};
pub use keeper::{
    Alert, AlsoFrom, EncryptedTerms, EnrolmentState, EnrolmentStatus, EntryId, Event, Fork,
    InboxEntry, Joined, Left, LightTerms, Member, OrganizerState, OrganizerStatus, Pace,
    PaceStatus, PassedOn, Preferences, QuietHours, Status, Who, Window, Wishes,
};
pub use lantern_notification::{AlertId, Kind, Languages, Variant};
pub use lookup::{Lookup, Question};
#[cfg(unix)]
pub use net::{Client, ClientError, Control, Courier, EventLoop, LookedUp, Sockets, Waker};
pub use options::{Light, Options, Reads};
#[cfg(unix)]
pub use phone::Phone;
pub use pool::Pool;
pub use postbag::{Attempt, Posting, PostingState};
pub use simulated::SimulatedPhone;
pub use transport::{Connection, Head, Network, Piece, Request, Source};
