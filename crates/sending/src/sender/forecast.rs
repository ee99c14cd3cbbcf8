//! What the sender can say of when alerts will go.

use std::collections::BTreeSet;

use lantern_notification::AlertId;

use super::Sender;
use crate::rank::Rank;
use crate::traffic::outage_ms;
use crate::{Channel, Load};

/// When an alert will go, if rounds run and pages have room.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// About when the last of it will be offered.
    pub offered_ms: u64,
    /// That of the channel which takes longest.
    pub load: Load,
}

impl Sender {
    /// The most rounds in which one channel has turns for so many columns.
    pub fn rounds_for(&self, columns: u64) -> u64 {
        self.share.rounds(columns) * self.directory.settings.page_rounds()
    }

    /// About how many of her columns would go before a new one of this rank, if one alert were `gone`.
    pub fn ahead(&self, channel: Channel, rank: Rank, gone: AlertId) -> usize {
        self.table(channel).ahead(rank, gone)
    }

    /// `None` once nothing of the alert is left.
    pub fn forecast(&self, alert: AlertId, now_ms: u64) -> Option<Forecast> {
        let times_ms = self.homes.of(alert).filter_map(|channel| {
            let shard = self.shard_of(channel);
            let outlook = (self.table(channel)).outlook(alert, self.coming(shard, now_ms))?;
            Some((
                self.directory.offer_time_ms(shard, outlook.round),
                outlook.load,
            ))
        });
        let (offered_ms, load) = times_ms.max_by_key(|it| it.0)?;
        Some(Forecast { offered_ms, load })
    }

    /// The alerts that the relays are holding up.
    ///
    /// A leader can lose just the pages that hold its operator's alert, and so keep that as a probe of
    /// the organizer's lanes. No stall would show.
    pub fn overdue(&self, now_ms: u64) -> BTreeSet<AlertId> {
        let before = |ms: u64| self.directory.settings.round_at(now_ms.saturating_sub(ms));
        let lost = before(outage_ms(&self.directory));
        let tables = self.tables.iter();
        tables.flat_map(|it| it.queue.overdue(lost)).collect()
    }

    /// How many columns of keys the relays keep losing. One would do as a probe as well as an alert.
    pub fn held_keys(&self) -> usize {
        self.tables.iter().map(|it| it.queue.held_keys()).sum()
    }
}
