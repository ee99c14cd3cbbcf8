//! The ways of reading that a member can agree to, and the data that each takes.

use lantern_protocol::{Directory, costs};
use lantern_subscription::{SLOTS, encrypted};
use serde::{Deserialize, Serialize};

use super::Way;

/// A way of reading that a member can agree to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// The only way at the whole pace. It trusts nobody.
    WholePace,
    /// Only her own channels at the light pace. A majority of her replicas could learn which they are.
    LightReads,
    /// All channels at the light pace. It trusts nobody, and takes far more data.
    WholeReads,
    /// Only her own channels at the light pace, and no relay learns which. If her two relays both
    /// lie, they can withhold an alert.
    EncryptedReads,
}

impl Choice {
    /// What joining agrees to, at the light pace.
    pub const ON_JOINING: Self = Self::EncryptedReads;

    /// The one that reads the pages of `version` in that way.
    pub(crate) fn of(way: Way, version: &Directory) -> Self {
        match way {
            _ if version.layout.is_none() => Self::WholePace,
            Way::Whole => Self::WholeReads,
            Way::Subscription => Self::LightReads,
            Way::Encrypted => Self::EncryptedReads,
        }
    }

    /// What a live phone of so many organizers takes. `None` if `version` does not offer this way.
    pub fn bytes_a_day(self, version: &Directory, organizers: usize) -> Option<u64> {
        let settings = &version.settings;
        match self {
            _ if version.layout.is_none() != (self == Self::WholePace) => None,
            Self::WholePace | Self::WholeReads => Some(costs::whole_bytes_a_day(settings) as u64),
            Self::LightReads => {
                let subscriptions = organizers.div_ceil(SLOTS).max(1) as u64;
                Some(costs::phone_bytes_a_day(settings) as u64 * subscriptions)
            }
            Self::EncryptedReads => {
                encrypted::Cost::of(version, organizers).map(|it| it.bytes_a_day)
            }
        }
    }
}
