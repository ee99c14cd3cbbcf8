//! What all of a phone's subscriptions share: its lines, its doubts, and what they have to tell.

use lantern_protocol::{RelayId, SignedDirectory};
use rand::RngExt;

use super::doubts::{Candidate, Doubts};
use super::line::Lines;
use super::parts::Part;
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
    pub claims: Vec<Claim>,
    /// A page came late or a key ended early, by the time that the phone takes it to be.
    pub doubts_clock: bool,
    /// The next new page, if it is overdue and no majority has said that it does not exist.
    pub overdue: Option<u64>,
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

/// Decides among partners. A subscription keeps it until it has shared, so that its plan stands still.
#[derive(Clone, Copy)]
pub(super) struct Draw([u32; 8]);

impl Draw {
    pub fn new(reading: &mut Reading) -> Self {
        Self(reading.rng.random())
    }
}

impl Relays {
    pub fn new() -> Self {
        Self {
            lines: Lines::new(),
            doubts: Doubts::default(),
            fronts: Vec::new(),
            in_force: 0,
            parts: Vec::new(),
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

    /// How many shares a sharing among them has. `None` if none may be made, as when fewer of them
    /// could collude than the member has agreed to.
    pub fn shares(&self, reading: &Reading) -> Option<usize> {
        let holders = self.directory(reading);
        lantern_subscription::shares(holders, reading.setup.shard)
            .filter(|_| reading.setup.choices.consent.trusts(holders))
    }

    /// In the phone's order, for the subscription with this index.
    pub fn candidates(&self, reading: &Reading, index: usize, draw: Draw) -> Vec<Candidate> {
        let directory = self.directory(reading);
        let candidate = |source| {
            let ids = directory
                .replicas(reading.setup.shard)
                .iter()
                .zip(draw.0.iter().cycle());
            let (&id, &draw) = ids
                .into_iter()
                .find(|(id, _)| Source::Relay(**id) == source)?;
            let is_load = |it: &&(usize, RelayId)| it.0 != index && it.1 == id;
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
            })
        };
        reading
            .replicas()
            .into_iter()
            .filter_map(candidate)
            .collect()
    }
}
