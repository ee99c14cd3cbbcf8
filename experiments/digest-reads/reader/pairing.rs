//! The two replicas of a visit, and the keys that the reader shares with them.

use std::ops::Range;

use lantern_protocol::RelayId;
use lantern_protocol::light::{Ask, Frame, Introduction, Key, Reply, Share, Ticket};
use rand::RngExt;

use super::dialling::Dialling;
use crate::error::Trouble;
use crate::reader::visit::Reading;
use crate::transport::{Request, Source, parse_reply};

/// What a replica gets for an answer within a tick. With a change of replica, it is what three ticks leave of the promised 10 s.
const TICK_ANSWER_MS: u64 = 1500;
/// A ticket lasts two hours. Phones that started together must not all renew together.
const VISIT_MS: Range<u64> = 3_600_000..7_000_000;

pub(super) struct Pairing {
    pub partner: RelayId,
    ticket: Ticket,
    /// The source's and the partner's.
    keys: [Key; 2],
    counter: u64,
    /// Whether the present connection to the source has had the introduction.
    pub introduced: bool,
    /// Whether the source will send the next tick's digests unasked.
    pub will_push: bool,
    pub ends_ms: u64,
}

/// A failure, and the sources to leave for it.
pub(super) struct Blame(pub Vec<(Source, Trouble)>);

impl Pairing {
    /// For the next fetch, whether or not that succeeds.
    pub fn next(&mut self) -> (Option<Introduction>, [Share; 2]) {
        let introduction = Introduction {
            key: self.keys[0],
            counter: self.counter,
            partner: self.partner,
            ticket: self.ticket,
        };
        let shares = Share::both(self.keys[0], self.keys[1], self.counter);
        self.counter += 1;
        let is_first = !std::mem::replace(&mut self.introduced, true);
        (is_first.then_some(introduction), shares)
    }
}

impl Reading {
    /// Gets a key from the best replica outside the source's cooperative, and hangs up on it.
    pub(super) async fn meet(&mut self, dialling: &Dialling) -> Result<Pairing, Blame> {
        let cooperative = |source| match source {
            Source::Relay(id) => {
                (self.directories.iter().rev()).find_map(|it| Some(&it.relay(id)?.cooperative))
            }
            Source::Cache => None,
        };
        let outside = |source| cooperative(source) != cooperative(self.source);
        let best = (self.order).best(self.now_ms(), |it| it.is_replica && outside(it.source));
        let barred = Vec::from_iter(self.replicas().into_iter().filter(|it| !outside(*it)));
        let Some((first, rested_ms)) = best else {
            return Err(Blame::one(self.source, Trouble::NoPartner));
        };
        self.clock.sleep_until(rested_ms).await;
        self.allow_dial(dialling);
        let meet = Request::Light(self.bucket, &Ask::Meet);
        let (source, body) = self.ask_any(first, &barred, meet, Reply::MAX_BYTES).await;
        let (partner, ticket, key) = match (source, body.and_then(|it| parse_reply(&it))) {
            (Source::Relay(partner), Ok(Reply::Met(ticket, key))) => (partner, ticket, key),
            (_, other) => {
                return Err(Blame::one(
                    source,
                    other.err().unwrap_or(Trouble::Malformed),
                ));
            }
        };
        self.connections.hang_up(Some(self.source));
        Ok(Pairing {
            partner,
            ticket,
            keys: [Key(self.rng.random()), key],
            counter: 0,
            introduced: false,
            will_push: false,
            ends_ms: self.now_ms() + self.rng.random_range(VISIT_MS),
        })
    }

    pub(super) async fn ask(&mut self, source: Source, ask: &Ask) -> Result<Reply, Trouble> {
        self.exchange(source, Request::Light(self.bucket, ask))
            .await
    }

    pub(super) async fn exchange(
        &mut self,
        source: Source,
        request: Request<'_>,
    ) -> Result<Reply, Trouble> {
        self.allow(TICK_ANSWER_MS);
        (self.connections).send(&self.directories, source, request);
        parse_reply(&self.connections.body(Reply::MAX_BYTES).await?)
    }
}

impl Blame {
    pub fn one(source: Source, trouble: Trouble) -> Self {
        Self(vec![(source, trouble)])
    }
}
