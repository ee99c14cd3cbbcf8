//! How fast one version of the directory lets each of her channels go.

use lantern_protocol::{PublicKey, Share, SignedDirectory};

use crate::channel::Arrangement;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    pub arrangement: Arrangement,
    /// The most columns that a channel has in one page. It is 0 while she has no place in any.
    pub lanes: usize,
    pub(crate) share: Share,
    page_ms: u64,
}

impl Pace {
    /// For the device with this key, on a link that carries all her columns.
    pub fn of(directory: &SignedDirectory, key: &PublicKey) -> Self {
        let (arrangement, settings) = (Arrangement::of(directory, key), &directory.settings);
        let (lanes, share) = match (directory.organizer_with_key(key), arrangement) {
            (None, _) => (0, Share::whole(1)),
            _ if settings.has_old_records() => (0, Share::whole(1)),
            (Some(entry), Arrangement::Whole) => {
                (directory.counted_lanes(entry.lanes), directory.share(key))
            }
            (Some(_), light) => ((!light.awaits_layout()).into(), Share::whole(1)),
        };
        Self {
            arrangement,
            lanes: lanes.into(),
            share,
            page_ms: settings.page_rounds() * u64::from(settings.round_ms),
        }
    }

    /// How long after the next page's offer a channel is sure to have had turns for so many columns.
    pub(crate) fn after_next_page_ms(&self, columns: u64) -> u64 {
        self.share.rounds(columns).saturating_sub(1) * self.page_ms
    }

    /// The longest that one channel takes to have turns for so many columns. `None` if it has no turns.
    pub fn wait_ms(&self, columns: u64) -> Option<u64> {
        (self.lanes > 0).then(|| self.share.rounds(columns) * self.page_ms)
    }
}
