//! How much longer everyone waits for a relay that is short of processor time.

use serde::{Deserialize, Serialize};

/// A factor of 1, 2, 4 or 8 on timeouts, so that a slow relay is not taken for a dead one. A relay
/// measures its own, and tells it to all that it is linked to. It cannot tell real bytes from cover, so
/// neither can this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Stretch {
    doublings: u8,
}

impl Stretch {
    pub const NONE: Self = Self { doublings: 0 };
    pub const TWICE: Self = Self { doublings: 1 };
    pub const FOUR_TIMES: Self = Self { doublings: 2 };
    pub const MOST: Self = Self { doublings: 3 };
    /// The usual timeouts allow for so much lag at each end of a link.
    pub const USUAL_LAG_MS: u64 = 200;

    /// For a relay whose inputs wait this long.
    pub fn for_lag(lag_ms: u64) -> Self {
        let allows = |it: &Self| lag_ms <= it.lag_ms();
        let mut all = (0..Self::MOST.doublings).map(Self::from);
        all.find(allows).unwrap_or(Self::MOST)
    }

    pub fn factor(self) -> u64 {
        1 << self.doublings
    }

    /// The lag that it allows for.
    pub fn lag_ms(self) -> u64 {
        Self::USUAL_LAG_MS * self.factor()
    }

    /// What it adds to a wait of `usual_ms`.
    pub fn extra_ms(self, usual_ms: u64) -> u64 {
        usual_ms * (self.factor() - 1)
    }

    /// The least that some `count` of them keep within, so that no fewer can lengthen a wait.
    pub fn of_quickest(count: usize, all: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        all.into_iter().take(count).max().unwrap_or_default()
    }
}

impl From<u8> for Stretch {
    fn from(doublings: u8) -> Self {
        Self { doublings }.min(Self::MOST)
    }
}

impl From<Stretch> for u8 {
    fn from(stretch: Stretch) -> Self {
        stretch.doublings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_with_the_lag_and_no_peer_can_claim_more_than_eight() {
        let factors = [0, 200, 201, 800, 801, u64::MAX].map(|it| Stretch::for_lag(it).factor());
        assert_eq!(factors, [1, 1, 2, 4, 8, 8]);
        assert_eq!(postcard::from_bytes(&[200]), Ok(Stretch::MOST));
    }
}
