//! How a partner shows a front who it is, which it does twice.
//!
//! Its knock is the server name in its first TLS message, so the front can let it past the phones before
//! spending a handshake. Anyone on the path can copy that. So its request has a second signature, which
//! only that front sees.

use lantern_front::{Replica, fellow_replicas};
use lantern_protocol::{RelayEntry, RelayId, Signature};

use super::desk::Desk;

/// The partner's id, and its signature of the front's key in hex, with a separator before each piece.
pub(super) struct Proof {
    purpose: &'static str,
    separator: &'static str,
    piece_bytes: usize,
    suffix: &'static str,
}

pub(super) const KNOCK: Proof = Proof {
    purpose: "knock at this front",
    separator: ".",
    piece_bytes: 16,
    suffix: ".invalid",
};

pub(super) const IN_REQUEST: Proof = Proof {
    purpose: "partner of this front",
    separator: " ",
    piece_bytes: 64,
    suffix: "",
};

impl Proof {
    pub fn make(&self, desk: &Desk, front: &RelayEntry) -> String {
        let signature = desk.identity.sign(self.purpose, &front.card.signing.0);
        let pieces = signature.0.chunks(self.piece_bytes).map(hex::encode);
        let parts = Vec::from_iter([desk.me.to_string()].into_iter().chain(pieces));
        parts.join(self.separator) + self.suffix
    }

    /// The fellow replica that made it.
    pub fn check(&self, desk: &Desk, text: &str) -> Option<RelayId> {
        let (id, signature) = text.strip_suffix(self.suffix)?.split_once(self.separator)?;
        let signature = hex::FromHex::from_hex(signature.replace(self.separator, "")).ok()?;
        let now = desk.moment();
        let partner = *fellow_replicas(now.directories(), desk.me, now.now().unix_ms)
            .get(&id.parse().ok()?)?;
        let front = desk.identity.public_key();
        (partner.card.signing)
            .verifies(self.purpose, &front.0, &Signature(signature))
            .then_some(partner.id)
    }
}
