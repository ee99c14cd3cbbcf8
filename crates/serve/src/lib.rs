//! Serves pages to phones over HTTPS, on threads of its own so that phones cannot starve a round.
//!
//! `listen` admits connections and `routes` answers requests. A feed or a stream leaves the async
//! runtime for `fanout`, where a page costs each phone one encryption and one write. Both wait for the
//! `uplink`, in the order that [`lantern_feed`] decides. `subscriptions` go before both.
//! Nothing here keeps or logs a phone's address.

mod admission;
mod beat;
mod browser;
mod cache;
mod caller;
mod directory;
mod fanout;
mod listen;
mod lobby;
mod reply_drop;
mod response;
mod routes;
mod server;
mod shared;
mod source;
mod subscriptions;
mod uplink;
mod uploads;

pub use lantern_feed::Unavailable;
pub use lobby::Lobby;
pub use server::{Limits, Server, Stats};
pub use source::Source;
pub use subscriptions::SubscriptionCounts;
