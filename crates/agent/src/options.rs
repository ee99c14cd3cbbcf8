//! What a program chooses each time that it starts an agent.

use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::mpsc;

use crate::outbox::alert::Event;
use crate::profile::Route;
use crate::status::Monitor;

#[derive(Clone)]
pub struct Options {
    /// The most unsaved notifications that the outbox holds, and as many again for later.
    pub outbox_bound: u64,
    pub events: Option<mpsc::UnboundedSender<Event>>,
    /// It is remembered, so `None` is the way of the last start. No link goes round a proxy.
    pub route: Option<Route>,
    /// The mean of the secret time that each column of an audience key waits. It hides from a member
    /// that her organizer was busy, so only a trial should shorten it. `None` makes no keys.
    pub key_delay: Option<Duration>,
    /// A folder outside the agent's, for a file that shows when the agent's has been put back. With
    /// `None` only relays can show that.
    pub witness_folder: Option<PathBuf>,
    /// Whether to fetch the relays' drops. Only a trial whose members never post should turn it off.
    pub fetches_drops: bool,
    pub monitor: Option<Monitor>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            outbox_bound: 1_200_000,
            events: None,
            route: None,
            witness_folder: None,
            fetches_drops: true,
            monitor: None,
            key_delay: Some(Duration::from_secs(180)),
        }
    }
}
