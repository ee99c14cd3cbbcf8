//! The size of a cluster, and the settings that follow from it.

use lantern_cluster::Plan;
use lantern_protocol::{Budget, Settings, sizing};

use crate::check::Options;

const USUAL_ROUND_MS: u32 = 2_000;
/// With fewer, a page is smaller than an encrypted answer of two slots, and phones would read it whole.
const ENCRYPTED_CHANNELS: u16 = 13;
/// More than each further slot adds to an answer.
const CHANNELS_A_SLOT: u16 = 3;

#[derive(Clone, Copy)]
pub struct Shape {
    pub relays: u16,
    pub round_ms: u32,
    /// Notifications in two minutes.
    pub peak: u32,
    pub organizers: usize,
    /// Members whom every organizer has. The last with an agent has `extra_members` too.
    pub members: usize,
    pub extra_members: usize,
    /// The first members have a phone process each.
    pub phones: usize,
}

impl Shape {
    pub(super) fn plan(&self, options: &Options) -> Plan {
        let epsilon = options.epsilon;
        let mut settings = Settings::sized_for(self.relays, self.peak);
        settings.replicas = options.replicas.unwrap_or(settings.replicas);
        settings.buckets = self.relays;
        settings.round_ms = self.round_ms;
        settings.pace = sizing::pace(&settings);
        settings.budget = (epsilon > 0.0).then(|| Budget::new((epsilon * 1000.0) as u32));
        settings.pace_for = options.pace_for;
        // Shortened rounds are there to fit more pages in a run.
        let page_rounds = if self.round_ms < USUAL_ROUND_MS { 1 } else { 2 };
        settings.page_rounds = options.subscribes().then_some(page_rounds);
        let each = settings.pace.div_ceil(2).max(2) * settings.page_rounds.unwrap_or(1);
        let mut lanes = vec![each; self.organizers];
        // The last organizer has no agent: the checker may play her itself.
        let least = if options.encrypts() {
            let slots = (self.organizers as u16 + 1).next_power_of_two();
            ENCRYPTED_CHANNELS + CHANNELS_A_SLOT * slots.saturating_sub(2)
        } else {
            0
        };
        lanes.push(least.saturating_sub(lanes.iter().sum()).max(1));
        Plan {
            settings,
            relays: self.relays.into(),
            lanes,
        }
    }
}
