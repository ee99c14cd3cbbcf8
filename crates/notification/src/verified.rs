//! A notification that has passed every check.

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};

use crate::Content;

/// A notification whose proof holds under the expected organizer's key, blinded for this member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    content: Content,
    key: Key,
    published_ms: u64,
}

/// The one-time key of a notification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Key {
    Sent([u8; 32]),
    /// The proof holds for the product, which a reader never has to work out.
    Encoded {
        device: [u8; 32],
        blind: [u8; 32],
    },
}

impl Verified {
    /// Only a pending record's `finish` calls this.
    pub(crate) fn new(content: Content, key: Key, published_ms: u64) -> Self {
        Self {
            content,
            key,
            published_ms,
        }
    }

    pub fn content(&self) -> &Content {
        &self.content
    }

    pub fn into_content(self) -> Content {
        self.content
    }

    /// The certified time of its last page, which no queue or clock can make earlier.
    pub fn published_ms(&self) -> u64 {
        self.published_ms
    }

    /// The blinded key that this notification, and no other, was sent under.
    pub fn pseudonym(&self) -> [u8; 32] {
        match self.key {
            Key::Sent(pseudonym) => pseudonym,
            Key::Encoded { device, blind } => {
                let device = CompressedEdwardsY(device).decompress().unwrap_or_default();
                (device * Scalar::from_bytes_mod_order(blind)).compress().0
            }
        }
    }
}
