//! What the outbox and following tell each other about a desk's alert.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// What members may have of one alert of a desk's, her own corrections included. It has no text.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Copies {
    pub holders: RoaringBitmap,
    /// When the last of the texts that they are left with expires.
    pub stand_until_ms: u64,
    /// The newest version was cancelled.
    pub was_cancelled: bool,
    pub(super) revision: u64,
    /// By which to find the versions that are left, once those with known ids have been erased.
    pub(super) series: Option<u32>,
}

/// A version of a desk's alert on its way into her outbox.
pub struct Copying {
    /// That of [its copy](super::checker::Checker::copy_id).
    pub id: AlertId,
    /// The desk's.
    pub revision: u64,
    /// For a correction, when she last reviewed a restore. Otherwise zero.
    pub reviewed_ms: u64,
    pub earlier: Copies,
}
