//! An organizer's channels, and which of them holds each member.

use lantern_protocol::{Bucket, ChannelKey, OrganizerId, PublicKey, Settings, SignedDirectory};

/// One of her channels. All that a member needs of her goes in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel {
    pub bucket: Bucket,
    /// Among hers in the bucket, wherever the layout puts those.
    pub nth: u16,
}

/// How her members in a bucket are divided among channels. Others' part of a layout is not in it, so
/// a change to that moves none of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Arrangement {
    /// One channel, which has her share of the turns.
    #[default]
    Whole,
    /// Each of her `channels` has a column in every page. She has none until a layout names her.
    Light {
        federation: PublicKey,
        organizer: OrganizerId,
        channels: u16,
    },
}

impl Channel {
    /// At the whole pace, her only one in the bucket.
    pub const fn first(bucket: Bucket) -> Self {
        Self { bucket, nth: 0 }
    }
}

impl Arrangement {
    /// For the device with this key. One that is not listed offers nothing, and divides nobody.
    pub fn of(directory: &SignedDirectory, key: &PublicKey) -> Self {
        match (&directory.layout, directory.organizer_with_key(key)) {
            (Some(layout), Some(entry)) => Self::Light {
                federation: directory.federation,
                organizer: entry.id,
                channels: layout.of(entry.id).len() as u16,
            },
            _ => Self::Whole,
        }
    }

    /// In each bucket. While she awaits a layout, her alerts wait in one.
    pub fn channels(self) -> u16 {
        match self {
            Self::Whole => 1,
            Self::Light { channels, .. } => channels.max(1),
        }
    }

    pub fn awaits_layout(self) -> bool {
        matches!(self, Self::Light { channels: 0, .. })
    }

    /// That of the phone with this member key.
    pub fn channel(self, settings: &Settings, member: &[u8; 32]) -> Channel {
        let nth = match self {
            Self::Light {
                federation,
                organizer,
                channels: channels @ 2..,
            } => ChannelKey::of(&federation, member, organizer).among(channels),
            _ => 0,
        };
        let bucket = settings.bucket_of(member);
        Channel { bucket, nth }
    }

    /// Those of these buckets, in order.
    pub fn in_buckets(
        self,
        buckets: impl Iterator<Item = Bucket>,
    ) -> impl Iterator<Item = Channel> {
        buckets.flat_map(move |bucket| (0..self.channels()).map(move |nth| Channel { bucket, nth }))
    }

    /// The channel's place among those of all buckets.
    pub fn index(self, channel: Channel) -> usize {
        usize::from(channel.bucket.0) * usize::from(self.channels()) + usize::from(channel.nth)
    }
}
