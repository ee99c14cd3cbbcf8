//! Callers who wait for the front to let them in, and the notices that keep them from dialling others meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lantern_feed::{HANDSHAKE_BYTES, Network};
use lantern_front::{CallerId, limits};
use lantern_protocol::egress;
use lantern_subscription::crowding::Notice;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::desk::Desk;
use crate::caller::Caller;

/// Callers who have left the door, and so get no notices, before their handshakes have begun. The door looks for
/// room among them every 10 ms.
const HANDED_OVER: usize = 128;
/// Callers' handshakes get one part in so many of the uplink.
const UPLINK_PARTS: usize = 4;

pub(super) struct Hall {
    /// The front's, with the time after which a caller is told again.
    notice: watch::Sender<Option<(Notice, Duration)>>,
    /// Since the front last heard of them.
    turned_away: AtomicU64,
    has_shaken_hands: AtomicBool,
    handed_over: Arc<Semaphore>,
}

impl Default for Hall {
    fn default() -> Self {
        Self {
            notice: watch::Sender::default(),
            turned_away: 0.into(),
            has_shaken_hands: false.into(),
            handed_over: Arc::new(Semaphore::new(HANDED_OVER)),
        }
    }
}

/// Her place, until she is a phone of the front's.
pub(crate) struct Ticket {
    desk: Arc<Desk>,
    pub(super) caller: CallerId,
    network: Network,
    /// When she came, which is when she chooses between queues.
    is_near: bool,
    let_in: oneshot::Receiver<()>,
}

impl Hall {
    /// Call it with the front's clock.
    pub fn review(&self, desk: &Desk) {
        let notice = desk.front(|front, now| {
            front.handle_turned_away(self.turned_away.swap(0, Relaxed), now);
            if self.has_shaken_hands.swap(false, Relaxed) {
                front.handle_handshake(now);
            }
            front.notice(now)
        });
        let notice = notice.map(|(it, ms)| (it, Duration::from_millis(ms)));
        // Only those who have had none are waiting for it.
        (self.notice)
            .send_if_modified(|old| std::mem::replace(old, notice).is_none() && old.is_some());
    }

    pub fn note_handshake(&self) {
        self.has_shaken_hands.store(true, Relaxed);
    }

    /// Counts a caller for whom there is no connection, and returns what she can be told.
    pub fn turn_away(&self) -> Bytes {
        self.turned_away.fetch_add(1, Relaxed);
        let notice = self.notice.borrow().clone();
        notice.unwrap_or_default().0.encode().into()
    }
}

impl Ticket {
    pub(super) fn take(desk: Arc<Desk>, network: Network) -> Self {
        let (sender, let_in) = oneshot::channel();
        let (caller, is_near) = desk.front(|front, now| {
            let caller = front.handle_caller(network, now);
            front.callers.insert(caller, sender);
            (caller, front.is_near(caller))
        });
        Self {
            desk,
            caller,
            network,
            is_near,
            let_in,
        }
    }

    /// Until she has been let in, and the relay has time for her handshake. Drop the permit when that begins.
    pub async fn wait(&mut self, phone: &Caller) -> io::Result<OwnedSemaphorePermit> {
        let mut notices = self.desk.hall.notice.subscribe();
        let tell = async {
            loop {
                let notice = notices.wait_for(Option::is_some).await.map(|it| it.clone());
                let (mut notice, again) = notice.ok().flatten().ok_or(io::ErrorKind::Other)?;
                notice.is_near = self.is_near;
                phone.tell(&notice.encode())?;
                tokio::time::sleep(again).await;
            }
        };
        let admitted = async {
            (&mut self.let_in).await.map_err(io::Error::other)?;
            let (desk, wire_bytes) = (&self.desk, egress::with_packets(HANDSHAKE_BYTES));
            let time_us = limits::upload_us(UPLINK_PARTS * wire_bytes, &desk.moment());
            desk.gates.pass_handshake(self.network, time_us).await;
            let permit = desk.hall.handed_over.clone().acquire_owned().await;
            desk.shared.uplink.count_handshake(wire_bytes);
            desk.hall.note_handshake();
            desk.front(|front, now| front.handle_greeted(self.caller, now));
            permit.map_err(io::Error::other)
        };
        tokio::select! {
            biased;
            permit = admitted => permit,
            failed = tell => failed,
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.desk.front(|front, _| {
            front.callers.remove(&self.caller);
            front.handle_caller_gone(self.caller, None);
        });
    }
}
