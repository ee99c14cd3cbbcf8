//! What all of a phone's subscriptions share: its lines, its doubts, and what they have to tell.

use std::sync::Arc;

use lantern_protocol::{RelayId, SignedDirectory};
use lantern_subscription::encrypted::{Asked, Certified};

use super::doubts::{Candidate, Doubts, Teams};
use super::line::Lines;
use super::parts::Part;
use super::purpose::Purpose;
use crate::chain::Answer;
use crate::consent::Way;
use crate::reader::audits::Pair;
use crate::reader::paces::Hint;
use crate::reader::reading::Reading;
use crate::transport::Source;

pub(super) struct Relays {
    pub lines: Lines,
    pub doubts: Doubts,
    /// Each subscription's index, with its front.
    pub fronts: Vec<(usize, RelayId)>,
    /// The latest version of the directory that a page or a relay has shown to be in force.
    pub in_force: u32,
    /// With the subscription's index, and who sent them.
    pub parts: Vec<(usize, Source, Part)>,
    /// The encrypted answer that those are from.
    pub accepted: Option<Box<Accepted>>,
    /// Of the questions that this pass has sent.
    pub uploaded_bytes: u64,
    pub claims: Vec<Claim>,
    /// A page came late or a key ended early, by the time that the phone takes it to be.
    pub doubts_clock: bool,
    /// The next new page, if it is overdue and no majority has said that it does not exist.
    pub overdue: Option<u64>,
}

/// All that an audit of an answer would need.
pub(super) struct Accepted {
    pub index: usize,
    pub pair: Pair,
    pub asked: Asked,
    pub pages: Certified,
    pub answer: Arc<Answer>,
}

/// Why a replica gave no answer for a page, on its word.
pub(in crate::reader) enum Claim {
    /// This new page names this version.
    Newest(u64, Hint),
    /// This page of the backlog does.
    Page(u64, Hint),
    /// No page before this one is kept.
    Pruned(u64, Claimant),
}

/// `relay` has said something, as `front` tells it. They may be one.
#[derive(Clone, Copy)]
pub(in crate::reader) struct Claimant {
    pub front: RelayId,
    pub relay: RelayId,
}

impl Relays {
    pub fn new() -> Self {
        Self {
            lines: Lines::new(),
            doubts: Doubts::default(),
            fronts: Vec::new(),
            in_force: 0,
            parts: Vec::new(),
            accepted: None,
            uploaded_bytes: 0,
            claims: Vec::new(),
            doubts_clock: false,
            overdue: None,
        }
    }

    /// The version whose replicas are given shares, whatever pages those are for.
    pub fn directory<'a>(&self, reading: &'a Reading) -> &'a SignedDirectory {
        let directories = &reading.directories;
        let version = reading.in_force().version.max(self.in_force);
        directories.version(version).unwrap_or(directories.latest())
    }

    /// The teams that a sharing among them can have. `None` if none may be made, as when fewer of them
    /// could collude than the member has agreed to.
    pub fn teams(&self, reading: &Reading, way: Way) -> Option<Teams> {
        let holders = self.directory(reading);
        match way {
            Way::Encrypted => Some(Teams::Pairs),
            _ => lantern_subscription::shares(holders, reading.setup.shard)
                .filter(|_| reading.setup.choices.consent.trusts(holders))
                .map(Teams::Majorities),
        }
    }

    /// In the phone's order.
    pub fn candidates(&self, reading: &Reading, purpose: &Purpose) -> Vec<Candidate> {
        let (directory, Purpose { index, draw, .. }) = (self.directory(reading), purpose);
        let (audits, now_ms) = (&reading.audits, reading.federation_ms());
        let candidate = |source| {
            let ids = directory
                .replicas(reading.setup.shard)
                .iter()
                .zip(draw.0.iter().cycle());
            let (&id, &draw) = ids
                .into_iter()
                .find(|(id, _)| Source::Relay(**id) == source)?;
            let is_load = |it: &&(usize, RelayId)| it.0 != *index && it.1 == id;
            let (has_failed, until_ms) = reading.order.record(source);
            Some(Candidate {
                id,
                cooperative: directory.relay(id)?.cooperative.clone(),
                rests_until_ms: if until_ms > reading.now_ms() {
                    until_ms
                } else {
                    0
                },
                is_slow: self.lines.is_slow(reading, id),
                is_behind: (self.overdue)
                    .is_some_and(|page| self.lines.is_behind(reading, id, page)),
                has_failed: has_failed && !self.lines.is_back(id),
                load: self.fronts.iter().filter(is_load).count(),
                draw,
                strikes: audits.strikes(id, now_ms),
                accomplices: (directory.replicas(reading.setup.shard).iter().copied())
                    .filter(|other| audits.have_colluded([id, *other], now_ms))
                    .collect(),
            })
        };
        reading
            .replicas()
            .into_iter()
            .filter_map(candidate)
            .collect()
    }
}
