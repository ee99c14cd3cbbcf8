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
    /// Share 0 of some agents' columns.
    Columns(Vec<(OrganizerId, Bytes)>),
    Abort,
}

/// Why a round stopped. It names no culprit: of two seats that disagree, either may be the liar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    #[error("two seats disagreed in step {0:?}")]
    Mismatch(Step),
    #[error("a seat sent a malformed message in step {0:?}")]
    Malformed(Step),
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
    /// Checked against the parts.
    pub columns: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct Mail {
    pub received: BTreeMap<(Step, usize), Bytes>,
    pub offers: BTreeMap<OrganizerId, Held>,
    /// Unchecked, from other helpers.
    pub passed_on: BTreeMap<OrganizerId, Vec<Bytes>>,
    pub is_closed: bool,
    pub unsent: VecDeque<(usize, Message)>,
    /// Every seat is known to have sat. One that has not would drop columns, and later wait for them.
    all_have_sat: bool,
    /// Columns to pass on once they have, and to which seat.
    held_back: Vec<(usize, OrganizerId, Bytes)>,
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
        for (to, agent, columns) in std::mem::take(&mut self.held_back) {
            self.pass_on(to, agent, columns);
        }
    }

    /// Joins the columns to a message that is still waiting, so that a burst takes few packets.
    pub fn pass_on(&mut self, to: usize, agent: OrganizerId, columns: Bytes) {
        match self.unsent.back_mut() {
            _ if !self.all_have_sat => self.held_back.push((to, agent, columns)),
            Some((seat, Message::Columns(all))) if *seat == to => all.push((agent, columns)),
            _ => (self.unsent).push_back((to, Message::Columns(vec![(agent, columns)]))),
        }
    }
}

impl Message {
    /// Whether it can overtake the leader's word that the receiver has a seat. Such messages are tiny.
    pub fn may_come_first(&self) -> bool {
        match self {
            Self::Step(step, body) => *step <= Step::Compare && body.len() <= size_of::<Hash>(),
            Self::Columns(_) => false,
            Self::Abort => true,
        }
    }
}
