//! What a committee left in the logs and receipts of releases 0.3.0 to 0.5.0.
//!
//! A receipt's hash covers the seats and the absent. Nothing else here is read: no agent offers under such a
//! version, and the leader of a rota could write the same pages. experiments/committee has the design.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Hash, RelayId, Signature};

pub const HELPERS: usize = 3;
pub type Pad = [u8; 16];

/// The leader, and then the helpers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(pub [RelayId; 1 + HELPERS]);

/// A bit for each organizer whose offer did not count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absent(Bytes);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub seats: Seats,
    pub offers: Hash,
    pub pads: [Pad; HELPERS],
    pub signatures: [Signature; HELPERS],
    /// `None` in rounds of release 0.3.0.
    pub absent: Option<Absent>,
}

impl Absent {
    /// What a signature covers. `None` adds nothing, so that earlier signatures hold.
    pub(crate) fn signed(absent: Option<&Self>) -> Vec<u8> {
        absent.map_or(Vec::new(), |it| [&b"absent"[..], &it.0].concat())
    }
}
