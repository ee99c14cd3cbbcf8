//! What one relay makes of all the loads that it hears of.

use lantern_protocol::{Directory, PaceFor, RelayId};

use crate::load::{self, Load};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outlook {
    /// Of the rounds, to be published.
    pub carried_percent: u8,
    /// The part of its phones that the relay should ask to move.
    pub surplus: f64,
    /// The same if every network counted in full. Only large networks' phones make up the difference,
    /// so that no client can drive others off a relay.
    pub surplus_in_full: f64,
    /// How many times its usual phones a relay has, because others are down.
    pub crowding: f64,
}

impl Default for Outlook {
    fn default() -> Self {
        Self {
            carried_percent: 100,
            surplus: 0.0,
            surplus_in_full: 0.0,
            crowding: 1.0,
        }
    }
}

impl Outlook {
    /// `peers` are the other relays that are live.
    pub fn of(
        directory: &Directory,
        (me, own): (RelayId, Load),
        peers: impl IntoIterator<Item = (RelayId, Load)>,
    ) -> Self {
        let weighed = |(id, load): (RelayId, Load)| {
            let relay = directory.relay(id).filter(|relay| !relay.joining)?;
            Some((load, directory.weight(relay)))
        };
        let live = Vec::from_iter(peers.into_iter().chain([(me, own)]).filter_map(weighed));
        let in_full = Vec::from_iter(live.iter().map(|(load, weight)| (load.in_full(), *weight)));
        let moves = Self {
            surplus: load::surplus(own, &live),
            surplus_in_full: load::surplus(own.in_full(), &in_full),
            ..Self::default()
        };
        let listed: u64 = directory
            .working_relays()
            .map(|it| directory.weight(it))
            .sum();
        let left: u64 = live.iter().map(|(_, weight)| weight).sum();
        match directory.settings.pace_for {
            PaceFor::Whole => Self {
                carried_percent: load::carried_percent(&live),
                crowding: listed as f64 / left.max(1) as f64,
                ..moves
            },
            // Whole readers get what is spare, and a relay refuses the subscriptions that it cannot carry.
            PaceFor::Light => moves,
        }
    }
}
