//! What the owner is told of those who can unlock her agent.

use lantern_protocol::{OrganizerId, PublicKey};
use serde::{Deserialize, Serialize};

pub use crate::store::keyholders::{Removal, Unlock};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deputies {
    pub deputies: Vec<Deputy>,
    /// Those who were removed, and may have kept the device's key.
    pub former: Vec<Removal>,
    /// What is left to do about them, in order.
    pub steps: Vec<String>,
    /// The latest first.
    pub unlocks: Vec<Unlock>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deputy {
    pub name: String,
    pub state: DeputyState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeputyState {
    /// She has yet to choose a passphrase of her own.
    Named,
    Ready,
    /// The store may be from before her removal. She can neither unlock nor log in until she is named again.
    Suspended,
}

/// Asks the administrator to list a new key in the place of this device's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRequest {
    pub organizer: OrganizerId,
    pub key: PublicKey,
    /// The file for `lantern fed replace-organizer`.
    pub request: String,
}
