//! Which of her columns an offer has. That follows from her link alone, and never from what is in them.

use lantern_protocol::{PublicKey, RelayId, Settings, Shard, Share};

use crate::lane_limit::LaneLimit;
use crate::{Arrangement, Assignment};

/// At the light pace a thin link is rationed in *parts*, of which a channel has this many. So an
/// organizer with one channel can also do with less.
const CHANNEL_PARTS: u16 = 4;

/// What an offer has for each bucket: so many `lanes` of each of so many `channels`. They begin with
/// her `first`, and go on from her last to her 0th.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Portion {
    pub arrangement: Arrangement,
    pub first: u16,
    pub channels: u16,
    pub lanes: u16,
}

/// How much of her room she uses.
pub(crate) struct Ration {
    pub limit: LaneLimit,
    /// That of the last offer.
    arrangement: Arrangement,
    /// For each shard.
    rotations: Vec<Rotation>,
    /// The fewest lanes or parts that any leader gets, unless each gets all.
    in_use: Option<u16>,
}

/// Whose turn it is among her channels in one shard, on a link that is too thin for them all.
#[derive(Clone, Copy)]
struct Rotation {
    /// In parts.
    next: u32,
}

impl Portion {
    /// A turn for so many lanes of each channel.
    pub fn all(arrangement: Arrangement, lanes: u16) -> Self {
        Self {
            arrangement,
            first: 0,
            channels: arrangement.channels(),
            lanes,
        }
    }

    pub(crate) fn least(arrangement: Arrangement) -> Self {
        Self {
            channels: 1,
            ..Self::all(arrangement, 1)
        }
    }

    pub fn columns(self) -> usize {
        usize::from(self.channels) * usize::from(self.lanes)
    }

    /// The channel and the lane of one of a bucket's columns, which are in order of channel.
    pub(crate) fn place(self, column: usize) -> (usize, usize) {
        let (lanes, first) = (usize::from(self.lanes), usize::from(self.first));
        let end = first + usize::from(self.channels);
        let wrapped = end.saturating_sub(self.arrangement.channels().into());
        let nth = column / lanes;
        let channel = nth.checked_sub(wrapped).map_or(nth, |later| first + later);
        (channel, column % lanes)
    }

    /// Which of her columns of the page those are.
    pub(crate) fn places(self) -> impl Iterator<Item = u16> {
        let places = (0..self.columns()).map(move |it| self.place(it));
        places.map(move |(channel, lane)| (channel * usize::from(self.lanes) + lane) as u16)
    }

    /// How many columns her `nth` channel has in it.
    pub(crate) fn lanes_of(self, nth: usize) -> usize {
        let all = usize::from(self.arrangement.channels());
        let is_in = (nth % all + all - usize::from(self.first)) % all < self.channels.into();
        usize::from(is_in) * usize::from(self.lanes)
    }
}

impl Ration {
    pub fn new(settings: &Settings, now_ms: u64) -> Self {
        Self {
            limit: LaneLimit::new(settings, now_ms),
            arrangement: Arrangement::Whole,
            rotations: settings.all_shards().map(Rotation::new).collect(),
            in_use: None,
        }
    }

    /// What the device with this key is to offer.
    pub fn portion(&mut self, assignment: &Assignment, key: &PublicKey) -> Portion {
        let (directory, leader) = (&assignment.directory, assignment.inviter);
        let arrangement = Arrangement::of(directory, key);
        let settings = &directory.settings;
        let lane_bytes = f64::from(settings.buckets) * f64::from(settings.column_bytes)
            / f64::from(settings.shards);
        self.arrangement = arrangement;
        if arrangement != Arrangement::Whole {
            let (all, part_bytes) = (
                all_parts(arrangement),
                lane_bytes / f64::from(CHANNEL_PARTS),
            );
            let [parts, fewest] = self.limit.lanes(leader, all, part_bytes);
            self.in_use = fewest;
            let rotation = &mut self.rotations[usize::from(assignment.task.shard().0)];
            return rotation.next(arrangement, parts.unwrap_or(all));
        }
        let listed = directory.organizer_with_key(key);
        let listed = listed.map_or(1, |it| directory.counted_lanes(it.lanes));
        let [lanes, fewest] = self.limit.lanes(leader, listed, lane_bytes);
        self.in_use = fewest;
        Portion::all(arrangement, lanes.unwrap_or(listed).min(assignment.lanes))
    }

    /// `Some` at the light pace while the link is too thin.
    pub fn parts(&self) -> Option<u16> {
        (self.in_use).filter(|_| self.arrangement != Arrangement::Whole)
    }

    /// How many quarters of a round early an offer to the relay starts. One that cannot be smaller goes as soon as she is invited.
    pub fn early_quarters(&self, relay: RelayId) -> u64 {
        match (self.limit.early_quarters(relay), self.parts()) {
            (1.., Some(..CHANNEL_PARTS)) => 3,
            (quarters, _) => quarters,
        }
    }

    /// While the link is too thin, the most columns that an offer has for a bucket.
    pub fn columns(&self) -> Option<u16> {
        match self.arrangement {
            Arrangement::Whole => self.in_use,
            Arrangement::Light { .. } => self.parts().map(|it| it.div_ceil(CHANNEL_PARTS)),
        }
    }
}

impl Rotation {
    /// Shards start at different parts, so that those whose turns come seldom do not all have them together.
    fn new(shard: Shard) -> Self {
        let next = (shard.0 % CHANNEL_PARTS).into();
        Self { next }
    }

    /// The next channels in turn, when a page may have so many `parts` of hers.
    fn next(&mut self, arrangement: Arrangement, parts: u16) -> Portion {
        let (each, all) = (u32::from(CHANNEL_PARTS), u32::from(arrangement.channels()));
        if u32::from(parts) >= all * each {
            return Portion::all(arrangement, 1);
        }
        let start = self.next % (all * each);
        self.next = start + u32::from(parts);
        Portion {
            arrangement,
            first: (start / each) as u16,
            channels: (self.next / each - start / each) as u16,
            lanes: 1,
        }
    }
}

fn all_parts(arrangement: Arrangement) -> u16 {
    arrangement.channels().saturating_mul(CHANNEL_PARTS)
}

/// The turns that each channel has, when a page may have so many `parts`.
pub(crate) fn channel_share(arrangement: Arrangement, parts: u16) -> Share {
    match all_parts(arrangement) {
        all if parts < all => Share::part(parts.into(), all.into()),
        _ => Share::whole(1),
    }
}

#[cfg(test)]
mod tests {
    use lantern_protocol::OrganizerId;

    use super::*;

    fn light(channels: u16) -> Arrangement {
        Arrangement::Light {
            federation: PublicKey([1; 32]),
            organizer: OrganizerId(1),
            channels,
        }
    }

    #[test]
    fn every_channel_has_its_turns_within_the_pages_that_its_share_says() {
        for (channels, parts) in [(1, 1), (1, 3), (1, 4), (3, 5), (74, 1), (74, 37), (74, 295)] {
            let (arrangement, mut rotation) = (light(channels), Rotation::new(Shard(7)));
            let offers = Vec::from_iter((0..2000).map(|_| rotation.next(arrangement, parts)));
            let most = parts.div_ceil(CHANNEL_PARTS);
            assert!(offers.iter().all(|it| it.channels <= most));
            let named =
                |it: Portion| (0..channels).filter(move |nth| it.lanes_of((*nth).into()) > 0);
            assert!(offers.iter().all(|it| it.places().eq(named(*it))));
            for columns in [1, 3] {
                let pages = channel_share(arrangement, parts).rounds(columns) as usize;
                let turns = |run: &[Portion], nth| run.iter().map(|it| it.lanes_of(nth)).sum();
                let is_fair =
                    |run| (0..channels.into()).all(|it| columns as usize <= turns(run, it));
                assert!(offers.windows(pages).step_by(7).all(is_fair));
            }
        }
    }

    #[test]
    fn shards_do_not_all_offer_a_lone_channel_in_the_same_page() {
        let mut shards = Vec::from_iter((0..48).map(Shard).map(Rotation::new));
        for _ in 0..8 {
            let offers = shards.iter_mut().map(|it| it.next(light(1), 1).columns());
            assert_eq!(offers.sum::<usize>(), 12);
        }
    }
}
