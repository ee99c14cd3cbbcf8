//! The keyed hashes that outlast a change of the store's key.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::table::row;
use super::vault::{self, Vault};

/// Row 0 of its table is the device's key.
pub(super) const LINEAGE: u32 = 1;

/// What outlasts a change of key, since the values that were hashed are gone. It opens nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// `None` while the store has its first key.
    pub tag_key: Option<Zeroizing<[u8; 32]>>,
    /// The index of alerts is not sealed, so each change hashes it once more, with one of these.
    pub index_keys: Vec<Zeroizing<[u8; 32]>>,
}

pub(super) struct NewKey {
    pub vault: Arc<Vault>,
    pub lineage: Lineage,
    pub wrapped: Vec<u8>,
}

row!(Lineage, Keys);

pub(super) fn rehash(key: &[u8; 32], tag: &[u8]) -> Vec<u8> {
    vault::tag(key, "alert index", tag)[..16].to_vec()
}
