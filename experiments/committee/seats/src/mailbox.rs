//! What lies between a [`Seat`](crate::Seat)'s caller and the protocol, which is written as one
//! `async` function so that it reads in order. No runtime is involved: the seat polls it.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use lantern_protocol::{Hash, OrganizerId};
use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::offer::Parts;
use crate::piece::other_helpers;

/// Pieces are passed on in batches, since every message costs a relay processor time. The last batch
/// goes with the reports, and has four trips in which to arrive.
const BATCH_BYTES: usize = 16 << 10;

/// Each seat sends each other at most one message in a step. The tables take three hops each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    Deal,
    Compare,
    Ranks(u8),
    Wheels(u8),
    Orders(u8),
    Report,
    Fill,
    Confirm,
    Classes,
    Places,
    Selection,
    Rows,
    Pages,
    Attest,
}

/// From one seat to another. They may arrive in any order. No size or time depends on a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Step(Step, Bytes),
    /// The sender's pieces of some agents' columns.
    Pieces(Vec<(OrganizerId, Bytes)>),
    Abort,
}

/// Why a round stopped. Of two seats that disagree, either may be the liar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    #[error("two seats disagreed in step {0:?}")]
    Mismatch(Step),
    #[error("a seat sent a malformed message in step {0:?}")]
    Malformed(Step),
    #[error("helper {0} passed on a piece that its agent did not vouch for")]
    WrongPiece(usize),
    #[error("a seat sent more than a round takes")]
    Flooded,
    #[error("another seat stopped the round")]
    Reported,
    #[error("another committee was seated for the round")]
    Rival,
}

/// An offer whose parts fit its digest.
#[derive(Clone)]
pub(crate) struct Held {
    pub digest: Hash,
    pub parts: Parts,
    /// Empty at the leader, and at a helper that had the parts from other seats.
    pub piece: Bytes,
    /// The helper whose piece is left out. The reports settle it.
    pub unused: usize,
}

#[derive(Default)]
pub(crate) struct Mail {
    pub received: BTreeMap<(Step, usize), Bytes>,
    pub offers: BTreeMap<OrganizerId, Held>,
    /// Unchecked, by the helper that passed them on.
    pub passed_on: BTreeMap<(OrganizerId, usize), Bytes>,
    pub is_closed: bool,
    pub unsent: VecDeque<(usize, Message)>,
    /// Every seat is known to have sat. One that has not would drop pieces, and later wait for them.
    all_have_sat: bool,
    /// Pieces that are yet to be passed on.
    batch: Vec<(OrganizerId, Bytes)>,
    batch_bytes: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Mail>>);

impl Mailbox {
    pub fn lock(&self) -> MutexGuard<'_, Mail> {
        self.0.lock()
    }

    pub async fn until<T>(&self, mut ready: impl FnMut(&mut Mail) -> Option<T>) -> T {
        poll_fn(|_| ready(&mut self.lock()).map_or(Poll::Pending, Poll::Ready)).await
    }

    pub fn send(&self, step: Step, to: usize, body: &impl Serialize) {
        let body = postcard::to_stdvec(body).expect("messages have sized parts");
        (self.lock().unsent).push_back((to, Message::Step(step, body.into())));
    }

    pub async fn receive<T: DeserializeOwned>(&self, step: Step, from: usize) -> Result<T, Abort> {
        let body = self.until(|mail| mail.received.remove(&(step, from))).await;
        match postcard::take_from_bytes(&body) {
            Ok((body, [])) => Ok(body),
            _ => Err(Abort::Malformed(step)),
        }
    }
}

impl Mail {
    pub fn note_all_have_sat(&mut self) {
        self.all_have_sat = true;
    }

    pub fn pass_on(&mut self, me: usize, agent: OrganizerId, piece: Bytes) {
        self.batch_bytes += piece.len();
        self.batch.push((agent, piece));
        if self.all_have_sat && self.batch_bytes >= BATCH_BYTES {
            self.send_pieces(me);
        }
    }

    /// Sends the batch, full or not, to both other helpers.
    pub fn send_pieces(&mut self, me: usize) {
        let batch = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        for to in other_helpers(me).filter(|_| !batch.is_empty()) {
            self.unsent.push_back((to, Message::Pieces(batch.clone())));
        }
    }
}

impl Message {
    /// Whether it is sent several trips before it is needed. Such messages are most of a round's bytes.
    pub fn is_early(&self) -> bool {
        matches!(
            self,
            Self::Pieces(_) | Self::Step(Step::Ranks(_) | Step::Wheels(_), _)
        )
    }

    /// Whether it can overtake the leader's word that the receiver has a seat. Such messages are tiny.
    pub fn may_come_first(&self) -> bool {
        match self {
            Self::Step(step, body) => *step <= Step::Compare && body.len() <= size_of::<Hash>(),
            Self::Pieces(_) => false,
            Self::Abort => true,
        }
    }
}
