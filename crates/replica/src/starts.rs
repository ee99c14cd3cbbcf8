//! The newest known start of each replica, which [covers promises still in flight](crate::recovery).
//!
//! Word of a start voids that replica's votes, and must be passed on by others. So the replica signs it, or
//! one liar could keep saying that all the rest had restarted. The signature goes only to peers that lack it.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, Signature};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::setup::Setup;

const PURPOSE: &str = "lantern replica started";

/// One start of one replica. The nonce tells apart two starts that chose one count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    count: u64,
    nonce: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(BTreeMap<RelayId, (Incarnation, Option<Signature>)>);

impl Incarnation {
    fn statement(self, setup: &Setup) -> Vec<u8> {
        encode(&(setup.shard, self))
    }
}

impl Incarnations {
    pub fn of(&self, relay: RelayId) -> Incarnation {
        self.0.get(&relay).map(|it| it.0).unwrap_or_default()
    }

    /// Records a start of ours that is newer than any known.
    pub fn renew(&mut self, setup: &Setup, nonce: u64) {
        let count = self.of(setup.me).count.saturating_add(1);
        self.sign(setup, setup.me, Incarnation { count, nonce });
    }

    /// The liar signs it, which is right only for a start of its own.
    #[cfg(test)]
    pub fn forge(&mut self, liar: &Setup, relay: RelayId, count: u64) {
        let nonce = u64::MAX;
        self.sign(liar, relay, Incarnation { count, nonce });
    }

    fn sign(&mut self, setup: &Setup, relay: RelayId, start: Incarnation) {
        let signature = setup.identity.sign(PURPOSE, &start.statement(setup));
        self.0.insert(relay, (start, Some(signature)));
    }

    /// `keep` is given each replica and its count of starts.
    pub fn retain(&mut self, keep: impl Fn(RelayId, u64) -> bool) {
        self.0.retain(|&relay, it| keep(relay, it.0.count));
    }

    /// As they are sent to a peer that last showed us `known`.
    pub fn told_to(&self, known: Option<&Self>) -> Self {
        let mut told = self.clone();
        for (&relay, (start, signature)) in &mut told.0 {
            signature.take_if(|_| known.is_some_and(|it| it.of(relay) >= *start));
        }
        told
    }

    /// The starts that are newer than in `known`.
    pub fn news_to(&self, known: &Self) -> Self {
        let newer = self.0.iter().filter(|(id, it)| it.0 > known.of(**id));
        Self(newer.map(|(id, it)| (*id, *it)).collect())
    }

    pub fn relays(&self) -> impl Iterator<Item = RelayId> {
        self.0.keys().copied()
    }

    pub fn has_signatures(&self) -> bool {
        self.0.values().all(|it| it.1.is_some())
    }

    pub fn are_genuine(&self, setup: &Setup) -> bool {
        self.0.iter().all(|(&relay, (start, signature))| {
            let entry = (setup.directories.iter().rev()).find_map(|it| it.relay(relay));
            entry.zip(*signature).is_some_and(|(entry, signature)| {
                (entry.card.signing).verifies(PURPOSE, &start.statement(setup), &signature)
            })
        })
    }

    pub fn merge(&mut self, other: &Self) {
        let news = other.news_to(self);
        self.0.extend(news.0);
    }
}
