//! The organizer's always-on agent.
//!
//! It has two halves. The `wire` does all that a relay can see: it answers every invite with the
//! same number of parcels at a fixed time, and follows every receipt. The `desk` holds the roster
//! and the outbox and signs notifications. The desk leaves finished parcels on a `shelf`; when one
//! is empty, the wire offers cover. Nothing on the wire ever waits for the desk.
//!
//! [`Agent`] is the way in for programs, and [`http`] puts it behind a local interface.

mod alerts;
mod budget;
mod desk;
mod error;
mod handle;
pub mod http;
mod merge;
mod odds;
mod people;
mod setup;
mod shelf;
mod status;
mod store;
mod threads;
mod turn;
mod wire;

use lantern_protocol::clock::now_ms;

pub use alerts::{
    Accepted, AlertStatus, AlertsPage, AlertsQuery, Audience, Draft, Event, Preview, State,
};
pub use budget::Spending;
pub use error::{Error, Refusal};
pub use handle::{Agent, Options};
pub use lantern_notification::{AlertId, Kind, MAX_TEXT_BYTES};
pub use people::{
    Enrolment, Group, Invited, Listed, MAX_PEOPLE, PeoplePage, PeopleQuery, Person, ReplyOutcome,
    Standing, Upserted,
};
pub use setup::Restored;
pub use status::{Organizer, Outage, Status, Traffic};
pub use store::Lock;
