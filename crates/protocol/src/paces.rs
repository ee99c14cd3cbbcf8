//! The roster sizes that a layout is drawn from, and going from one pace to the other.

use crate::{CHANNEL_MEMBERS, Directory, Layout, OrganizerId, PaceFor, Settings, Shard, sizing};

/// A listed roster is a multiple of this many members for each bucket. It divides [`CHANNEL_MEMBERS`],
/// so rounding costs no channel, and the figure tells little more than her channels and lanes do.
const ROSTER_STEP: u32 = 8;

impl Settings {
    /// A stated roster size, as the directory makes it public.
    pub fn listed_roster(&self, stated: u32) -> u32 {
        let step = ROSTER_STEP * u32::from(self.buckets);
        stated.max(1).div_ceil(step).saturating_mul(step)
    }
}

impl Directory {
    /// Each organizer's roster size, in the list's order. Where none is listed, it is the most that her
    /// lanes would have been given for, or her lanes' part of all members if that is more.
    pub fn rosters(&self) -> impl Iterator<Item = u32> {
        let (settings, all_lanes) = (&self.settings, self.total_lanes().max(1) as u64);
        let members = settings.members.unwrap_or(settings.peak.into());
        self.organizers.iter().map(move |it| {
            let part = members.saturating_mul(it.lanes.into()) / all_lanes;
            let most = sizing::largest_roster(settings, it.lanes)
                .min(settings.members.unwrap_or(u64::MAX));
            it.roster
                .unwrap_or(most.max(part).try_into().unwrap_or(u32::MAX))
        })
    }

    /// The channels that each organizer needs, with so many members in each.
    pub(crate) fn wanted_channels(
        &self,
        channel_members: u32,
    ) -> impl Iterator<Item = (OrganizerId, u16)> {
        let members = channel_members.saturating_mul(self.settings.buckets.into());
        self.organizers
            .iter()
            .zip(self.rosters())
            .map(move |(it, roster)| {
                let channels = roster.div_ceil(members.max(1)).max(1);
                // An estimate drifts as others come and go, and her members must not move for that.
                let kept = self
                    .channels(it.id)
                    .filter(|has| it.roster.is_none() && *has > 0);
                (
                    it.id,
                    kept.unwrap_or(channels.try_into().unwrap_or(u16::MAX)),
                )
            })
    }

    /// How many channels she has. `None` at the whole pace.
    pub fn channels(&self, organizer: OrganizerId) -> Option<u16> {
        Some(self.layout.as_ref()?.of(organizer).len() as u16)
    }

    /// Whether every listed organizer has the channels that a new layout would give her.
    pub fn layout_fits(&self) -> bool {
        (self.wanted_channels(CHANNEL_MEMBERS)).all(|(id, count)| self.channels(id) == Some(count))
    }

    pub fn set_layout(&mut self, layout: Layout) {
        let settings = &mut self.settings;
        settings.pace_for = PaceFor::Light;
        settings.pace = layout.channels().max(1);
        self.layout = Some(layout);
    }

    /// Leaves the light pace, for the pages that the peak needs or the largest that fit.
    pub fn pace_for_whole(&mut self) {
        if self.layout.take().is_none() {
            return;
        }
        (self.settings.pace_for, self.settings.page_rounds) = (PaceFor::Whole, None);
        let (fitted, relays) = sizing::fitted(&self.settings, &self.relays);
        self.settings.pace = sizing::fitting_pace(&fitted, relays, sizing::pace(&fitted));
        for entry in &mut self.organizers {
            entry.lanes = sizing::usable_lanes(&self.settings, entry.lanes);
        }
    }

    /// How many cooperatives must act together to read a subscription in this shard.
    pub fn colluders(&self, shard: Shard) -> usize {
        let mut cooperatives = Vec::with_capacity(self.replicas(shard).len());
        cooperatives.extend(self.cooperatives_holding(shard));
        cooperatives.sort_unstable();
        cooperatives.dedup();
        cooperatives.len().min(self.settings.majority())
    }

    /// The same, in the shard where it takes fewest.
    pub fn fewest_colluders(&self) -> usize {
        (self
            .settings
            .all_shards()
            .map(|it| self.colluders(it))
            .min())
        .unwrap_or(0)
    }
}
