//! How a partner shows a front who it is, which it does twice.
//!
//! Its knock is the server name in its first TLS message, so the front can let it past the phones before
//! spending a handshake. Anyone on the path can copy that. So a knock is dated, and gives way to a later
//! or a new one. The request has a second signature, which only that front sees.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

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

/// Each partner's places for dials that are no links yet.
#[derive(Default)]
pub(super) struct Doorsteps(HashMap<RelayId, Places>);

#[derive(Default)]
struct Places {
    /// For the knock with the latest date, which is the true one unless its clock has been set back.
    latest: Option<(u64, Arc<oneshot::Sender<()>>)>,
    /// For the last knock that was heard for the first time, whatever its date. One can have both.
    unheard: Option<Arc<oneshot::Sender<()>>>,
    /// Most recent first.
    heard_dates_ms: VecDeque<u64>,
}

/// It is free again once this is dropped. It resolves when another knock has taken the place.
pub(crate) type Doorstep = oneshot::Receiver<()>;

const REMEMBERED_KNOCKS: usize = 4096;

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
    desk.doorsteps.lock().take(partner, date_ms)
}

impl Doorsteps {
    fn take(&mut self, partner: RelayId, date_ms: u64) -> Option<Doorstep> {
        let places = self.0.entry(partner).or_default();
        let (holder, doorstep) = oneshot::channel();
        let holder = Arc::new(holder);
        let is_latest =
            (places.latest.as_ref()).is_none_or(|(ms, it)| it.is_closed() || *ms < date_ms);
        if is_latest {
            places.latest = Some((date_ms, holder.clone()));
        }
        let is_new = !places.heard_dates_ms.contains(&date_ms);
        if is_new {
            places.heard_dates_ms.truncate(REMEMBERED_KNOCKS - 1);
            places.heard_dates_ms.push_front(date_ms);
            places.unheard = Some(holder);
        }
        (is_latest || is_new).then_some(doorstep)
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
    let mut copy = doorsteps.take(partner, 1000).unwrap();
    let mut fresh = doorsteps.take(partner, 2000).unwrap();
    assert!(
        [1000, 2000]
            .iter()
            .all(|ms| doorsteps.take(partner, *ms).is_none())
    );
    assert_eq!(
        (copy.try_recv(), fresh.try_recv()),
        (Err(Closed), Err(Empty))
    );
    drop(fresh);
    assert!(
        doorsteps.take(partner, 500).is_some(),
        "its clock was set back"
    );
}

#[test]
fn nor_does_one_from_when_the_partners_clock_was_fast() {
    let (mut doorsteps, partner) = (Doorsteps::default(), RelayId(1));
    let _copy = doorsteps.take(partner, 3_600_000).unwrap();
    let still_fast = doorsteps.take(partner, 3_601_000);
    assert!(still_fast.is_some());
    let mended = doorsteps.take(partner, 3000);
    assert!(mended.is_some());
    assert!(doorsteps.take(partner, 3_600_000).is_none());
}

#[test]
fn nor_does_any_whatever_its_clock_has_done_since() {
    let clocks_ms = [0, 3_600_000, 3_605_000, 3_660_000, 7_200_000];
    for clock_ms in clocks_ms {
        let (mut doorsteps, partner) = (Doorsteps::default(), RelayId(1));
        let _copies = clocks_ms.map(|ms| doorsteps.take(partner, ms));
        let mut fresh = doorsteps.take(partner, clock_ms + 500).unwrap();
        let _again = clocks_ms.map(|ms| doorsteps.take(partner, ms));
        let _of_fresh = doorsteps.take(partner, clock_ms + 500);
        assert_eq!(fresh.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }
}

#[test]
#[should_panic(expected = "open bug: future-knock-holds-place")]
fn nor_do_more_recorded_knocks_than_a_front_remembers() {
    let (mut doorsteps, partner) = (Doorsteps::default(), RelayId(1));
    let recorded_ms = (0..=REMEMBERED_KNOCKS as u64).map(|it| 3_600_000 + it);
    let _held = Vec::from_iter(recorded_ms.clone().map(|ms| doorsteps.take(partner, ms)));
    // Its clock has been set back.
    let has_lasted = (0..3).zip(recorded_ms).any(|(now_ms, recorded_ms)| {
        let mut fresh = doorsteps.take(partner, now_ms).unwrap();
        let _copy = doorsteps.take(partner, recorded_ms);
        fresh.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    });
    assert!(has_lasted, "open bug: future-knock-holds-place");
}
