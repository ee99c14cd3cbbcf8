//! When a relay last heard from another relay or from an agent, and who may ask.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Identity, PublicKey, Release, Round, Signature};

const PASS_PURPOSE: &str = "lantern pass to read contacts";

/// Nothing here depends on what is real: an agent links and offers alike in silence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastContact {
    /// By the relay's clock.
    pub heard_ms: u64,
    /// `None` until it has said so on its latest link.
    pub release: Option<Release>,
    /// The newest round for which an agent sent this relay an offer in time.
    pub last_offer: Option<Round>,
}

/// Lets its holder read organizers' contacts, which would tell a stranger when a named person's
/// machine is on. It signs nothing, so it may stay online while the federation's key does not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pass(Signature);

impl Pass {
    pub fn new(federation: &Identity) -> Self {
        Self(federation.sign(PASS_PURPOSE, &[]))
    }

    #[must_use]
    pub fn is_from(&self, federation: &PublicKey) -> bool {
        federation.verifies(PASS_PURPOSE, &[], &self.0)
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0.0))
    }
}

impl FromStr for Pass {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(|bytes| Self(Signature(bytes)))
    }
}
