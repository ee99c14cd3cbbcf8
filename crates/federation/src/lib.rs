//! What `lantern fed` decides. Nothing here prints, and nothing opens a socket or reads the clock.
//!
//! Every change goes one way:
//!
//! 1. A [`Survey`] hears the relays through a [`Network`].
//! 2. A typed [`Change`] is applied to the directory. The [`Amendment`] holds the next versions, with the
//!    plans carried over, and the [`Doubt`]s that the administrator must answer.
//! 3. A [`Session`] signs the amendment with the keys of its [`Folder`], and stores it there.
//! 4. [`sync::publish`] sends it to the relays.

mod amendment;
pub mod bridge;
pub mod browsers;
pub mod change;
pub mod contact;
mod doubt;
mod error;
mod folder;
pub mod found;
mod harm;
pub mod health;
mod light_pace;
mod members;
pub mod network;
mod notice;
mod outline;
mod plan;
pub mod rebalance;
pub mod repair;
pub mod request;
mod session;
mod survey;
pub mod sync;
mod timeline;
mod uplinks;

pub use amendment::Amendment;
pub use change::Change;
pub use doubt::{Doubt, Remark, ids};
pub use error::Error;
pub use folder::Folder;
pub use network::Network;
pub use session::Session;
pub use survey::{Answer, Survey};
pub use uplinks::TOO_FULL;
