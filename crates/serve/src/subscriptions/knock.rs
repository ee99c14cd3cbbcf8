//! How a partner shows a front who it is, which it does twice.
//!
//! Its knock is the server name in its first TLS message, so the front can let it past the phones before
//! spending a handshake. Anyone on the path can copy that. So a knock is dated, and gives way to a later
//! one. The request has a second signature, which only that front sees.

use std::collections::HashMap;

use lantern_front::{Replica, fellow_replicas};
use lantern_protocol::{RelayEntry, RelayId, Signature};
use tokio::sync::oneshot;

use super::desk::Desk;

/// The partner's id, and its signature of the front's key in hex, with a separator before each piece.
pub(super) struct Proof {
    purpose: &'static str,
    separator: &'static str,
    piece_bytes: usize,
}

/// Each partner's one place for a dial that is no link yet, with the date of the knock that has it.
#[derive(Default)]
pub(super) struct Doorsteps(HashMap<RelayId, (u64, oneshot::Sender<()>)>);

/// It is free again once this is dropped. It resolves when a later knock has taken the place.
pub(crate) type Doorstep = oneshot::Receiver<()>;

/// A knock that is dated further ahead of the front's clock ranks below all that are not.
const MOST_AHEAD_MS: u64 = 10_000;

const KNOCK: Proof = Proof {
    purpose: "knock at this front",
    separator: ".",
    piece_bytes: 16,
};
pub(crate) const KNOCK_SUFFIX: &str = ".invalid";

pub(super) const IN_REQUEST: Proof = Proof {
    purpose: "partner of this front",
    separator: " ",
    piece_bytes: 64,
};

pub(super) fn make(desk: &Desk, front: &RelayEntry) -> String {
    let date_ms = desk.moment().now().unix_ms;
    let proof = KNOCK.make(desk, front, &date_ms.to_be_bytes());
    format!("{date_ms}.{proof}{KNOCK_SUFFIX}")
}

pub(super) fn answer(desk: &Desk, server_name: &str) -> Option<Doorstep> {
    let (date_ms, proof) = server_name.strip_suffix(KNOCK_SUFFIX)?.split_once('.')?;
    let date_ms: u64 = date_ms.parse().ok()?;
    let partner = KNOCK.check(desk, proof, &date_ms.to_be_bytes())?;
    let now_ms = desk.moment().now().unix_ms;
    desk.doorsteps.lock().take(partner, date_ms, now_ms)
}

impl Doorsteps {
    fn take(&mut self, partner: RelayId, date_ms: u64, now_ms: u64) -> Option<Doorstep> {
        let rank = |ms: u64| (ms <= now_ms + MOST_AHEAD_MS, ms);
        let holder = self.0.get(&partner).filter(|(_, it)| !it.is_closed());
        holder
            .is_none_or(|(ms, _)| rank(*ms) < rank(date_ms))
            .then(|| {
                let (holder, doorstep) = oneshot::channel();
                self.0.insert(partner, (date_ms, holder));
                doorstep
            })
    }
}

impl Proof {
    pub fn make(&self, desk: &Desk, front: &RelayEntry, date: &[u8]) -> String {
        let message = [&front.card.signing.0, date].concat();
        let signature = desk.identity.sign(self.purpose, &message);
        let pieces = signature.0.chunks(self.piece_bytes).map(hex::encode);
        Vec::from_iter([desk.me.to_string()].into_iter().chain(pieces)).join(self.separator)
    }

    /// The fellow replica that made it.
    pub fn check(&self, desk: &Desk, text: &str, date: &[u8]) -> Option<RelayId> {
        let (id, signature) = text.split_once(self.separator)?;
        let signature = hex::FromHex::from_hex(signature.replace(self.separator, "")).ok()?;
        let now = desk.moment();
        let partner = *fellow_replicas(now.directories(), desk.me, now.now().unix_ms)
            .get(&id.parse().ok()?)?;
        let message = [&desk.identity.public_key().0, date].concat();
        (partner.card.signing)
            .verifies(self.purpose, &message, &Signature(signature))
            .then_some(partner.id)
    }
}

#[test]
fn a_recorded_knock_neither_keeps_a_partners_place_nor_takes_it() {
    use oneshot::error::TryRecvError::{Closed, Empty};
    let (mut doorsteps, partner) = (Doorsteps::default(), RelayId(1));
    let mut copy = doorsteps.take(partner, 1000, 2000).unwrap();
    let mut fresh = doorsteps.take(partner, 2000, 2000).unwrap();
    assert!(
        [1000, 2000]
            .iter()
            .all(|ms| doorsteps.take(partner, *ms, 2000).is_none())
    );
    assert_eq!(
        (copy.try_recv(), fresh.try_recv()),
        (Err(Closed), Err(Empty))
    );
    drop(fresh);
    assert!(
        doorsteps.take(partner, 500, 2000).is_some(),
        "its clock was set back"
    );
}

#[test]
fn nor_does_one_from_when_the_partners_clock_was_fast() {
    let (mut doorsteps, partner) = (Doorsteps::default(), RelayId(1));
    let _copy = doorsteps.take(partner, 3_600_000, 1000).unwrap();
    let still_fast = doorsteps.take(partner, 3_601_000, 2000);
    assert!(still_fast.is_some());
    let mended = doorsteps.take(partner, 3000, 3000);
    assert!(mended.is_some());
    assert!(doorsteps.take(partner, 3_600_000, 3000).is_none());
}
