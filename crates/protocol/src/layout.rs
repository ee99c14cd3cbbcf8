//! Whose each column of a page is at the light pace, and which of them a member reads.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{Directory, Hash, OrganizerId, PaceFor, PublicKey};

/// An organizer gets a channel for every so many members that she has in an average bucket.
pub const CHANNEL_MEMBERS: u32 = 32;

/// Each organizer's channels, in order of id. It holds in every bucket.
///
/// It is apart from the list of organizers, so that a revocation never changes it. It may name one
/// who is gone, and lack one who is new.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(OrganizerId, u16)>", into = "Vec<(OrganizerId, u16)>")]
pub struct Layout {
    places: Arc<[(OrganizerId, Range<u16>)]>,
    /// With the federation and the columns' width for which it was first needed. Every answer and offer needs it.
    id: Arc<OnceLock<((PublicKey, u16), LayoutId)>>,
}

/// A hash of all that decides what a place in a page means: the layout and the column's width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayoutId(pub [u8; 16]);

/// Decides a member's channel among one organizer's, however many those are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChannelKey(pub u64);

impl Layout {
    /// From each organizer's number of channels.
    pub fn new(counts: impl IntoIterator<Item = (OrganizerId, u16)>) -> Result<Self, &'static str> {
        let mut layout: Vec<(OrganizerId, Range<u16>)> = Vec::new();
        for (organizer, count) in counts {
            let start = layout.last().map_or(0, |last| last.1.end);
            let end = (start.checked_add(count)).ok_or("a layout has at most 65,535 channels")?;
            if count == 0 || layout.last().is_some_and(|last| last.0 >= organizer) {
                return Err("a layout names organizers in rising order, each with a channel");
            }
            layout.push((organizer, start..end));
        }
        Ok(Self {
            places: layout.into(),
            id: Arc::default(),
        })
    }

    /// Each organizer's number of channels.
    pub fn counts(&self) -> impl Iterator<Item = (OrganizerId, u16)> + '_ {
        self.places.iter().map(|(id, it)| (*id, it.end - it.start))
    }

    pub fn channels(&self) -> u16 {
        self.places.last().map_or(0, |last| last.1.end)
    }

    /// Her columns in a page. Empty if she has none.
    pub fn of(&self, organizer: OrganizerId) -> Range<u16> {
        let place = self.places.binary_search_by_key(&organizer, |it| it.0);
        place.map_or(0..0, |place| self.places[place].1.clone())
    }

    pub fn owner(&self, channel: u16) -> Option<OrganizerId> {
        let place = self.places.partition_point(|it| it.1.end <= channel);
        Some(self.places.get(place)?.0)
    }

    /// The column in which the organizer writes to the member with this key.
    pub fn channel(&self, organizer: OrganizerId, key: ChannelKey) -> Option<u16> {
        let hers = self.of(organizer);
        (!hers.is_empty()).then(|| hers.start + key.among(hers.end - hers.start))
    }
}

impl PartialEq for Layout {
    fn eq(&self, other: &Self) -> bool {
        self.places == other.places
    }
}

impl TryFrom<Vec<(OrganizerId, u16)>> for Layout {
    type Error = &'static str;

    fn try_from(counts: Vec<(OrganizerId, u16)>) -> Result<Self, Self::Error> {
        Self::new(counts)
    }
}

impl From<Layout> for Vec<(OrganizerId, u16)> {
    fn from(layout: Layout) -> Self {
        layout.counts().collect()
    }
}

impl ChannelKey {
    /// `member` is her public key, which no organizer chooses and no slip shows.
    pub fn of(federation: &PublicKey, member: &[u8; 32], organizer: OrganizerId) -> Self {
        let id = organizer.0.to_be_bytes();
        let hash = Hash::of(&[b"lantern channel\0", &federation.0, &id, member]);
        Self(u64::from_be_bytes(hash.start()))
    }

    /// Her place among so many channels, by Lamping and Veach's jump hash. When one is added, the only
    /// members who move are those who move to it.
    pub fn among(self, channels: u16) -> u16 {
        let (mut state, mut place, mut next) = (self.0, 0, 0);
        while next < u64::from(channels) {
            state = state
                .wrapping_mul(2_862_933_555_777_941_757)
                .wrapping_add(1);
            (place, next) = (next, ((next + 1) << 31) / ((state >> 33) + 1));
        }
        place as u16
    }
}

impl Directory {
    /// `None` at the whole pace.
    pub fn layout_id(&self) -> Option<LayoutId> {
        let (layout, terms) = (
            self.layout.as_ref()?,
            (self.federation, self.settings.column_bytes),
        );
        let work_out = || {
            let mut bytes = self.settings.column_bytes.to_be_bytes().to_vec();
            for (organizer, count) in layout.counts() {
                bytes.extend(organizer.0.to_be_bytes());
                bytes.extend(count.to_be_bytes());
            }
            LayoutId(Hash::of(&[b"lantern layout\0", &self.federation.0, &bytes]).start())
        };
        let (kept_for, kept) = *layout.id.get_or_init(|| (terms, work_out()));
        Some(if kept_for == terms { kept } else { work_out() })
    }

    /// Turns to the light pace, with channels for the organizers' rosters as they are listed.
    pub fn lay_out(&mut self, page_rounds: u16, channel_members: u32) -> Result<(), &'static str> {
        self.set_layout(Layout::new(self.wanted_channels(channel_members))?);
        self.settings.page_rounds = Some(page_rounds);
        Ok(())
    }

    pub(crate) fn check_layout(&self) -> Result<(), &'static str> {
        let settings = &self.settings;
        match (settings.pace_for, &self.layout, settings.page_rounds) {
            (PaceFor::Whole, None, None) => Ok(()),
            // With no organizer yet, a page has one column that is nobody's.
            (PaceFor::Light, Some(layout), Some(1..))
                if settings.pace == layout.channels().max(1) && settings.budget.is_none() =>
            {
                Ok(())
            }
            (PaceFor::Whole, ..) => Err("only the light pace has a layout, or rounds with no page"),
            (PaceFor::Light, ..) => Err(
                "the light pace needs no budget, the rounds between pages, and a column for each channel",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_channel_has_one_owner() {
        let layout = Layout::new([(3, 2), (4, 1), (9, 3)].map(|(id, n)| (OrganizerId(id), n)));
        let layout = layout.unwrap();
        let owners = Vec::from_iter((0..7).filter_map(|it| Some(layout.owner(it)?.0)));
        assert_eq!(owners, [3, 3, 4, 9, 9, 9]);
        assert_eq!(layout.of(OrganizerId(9)), 3..6);
        assert_eq!(layout.channel(OrganizerId(4), ChannelKey(7)), Some(2));
        assert_eq!(layout.channel(OrganizerId(5), ChannelKey(7)), None);
    }

    #[test]
    fn a_malformed_layout_is_refused() {
        for json in [
            "[[1,0]]",
            "[[2,1],[2,1]]",
            "[[2,1],[1,1]]",
            "[[1,65535],[2,1]]",
        ] {
            assert!(serde_json::from_str::<Layout>(json).is_err(), "{json}");
        }
    }

    #[test]
    fn a_new_channel_takes_its_part_of_the_members_and_moves_no_others() {
        let key = |id| ChannelKey::of(&PublicKey([1; 32]), &[2; 32], OrganizerId(id));
        let keys = Vec::from_iter((0..20_000).map(key));
        for channels in [1, 2, 7, 73] {
            let moved = (keys.iter()).filter(|it| it.among(channels) != it.among(channels + 1));
            assert!(moved.clone().all(|it| it.among(channels + 1) == channels));
            let fair = keys.len() / usize::from(channels + 1);
            assert!(moved.count().abs_diff(fair) < fair / 5);
        }
    }
}
