//! How far a replica has come through [`crate::recovery`], and what its peers have reported.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;

use crate::clock::Now;
use crate::position::Position;
use crate::recovery::{Report, Trust};
use crate::seen::Shown;
use crate::setup::Setup;
use crate::starts::Incarnations;

pub(crate) struct Gate {
    pub trust: Trust,
    /// As in its reports.
    pub may_have_forgotten: bool,
    /// As in its reports.
    pub began_as_copy: bool,
    /// When the replica started. Unlike `since_ms`, it stays when the gate is passed again.
    pub started_ms: u64,
    pub incarnations: Incarnations,
    /// `None` until a survey succeeds. Until then Raft hears nothing and says nothing.
    pub floor: Option<Position>,
    /// Each was made after its sender learned of our start, and by the sender's newest start.
    pub reports: BTreeMap<RelayId, (Report, u64)>,
    /// Since when each peer's reports have come without a break.
    pub met_ms: BTreeMap<RelayId, u64>,
    pub since_ms: u64,
    /// When a survey first gave a floor that is [doubtful](crate::recovery::Floor::is_doubtful).
    pub doubted_ms: Option<u64>,
    /// It has no floor, since [most disks are lost](crate::recovery::needs_repair).
    pub awaits_repair: bool,
    pub report_due_ms: u64,
    pub shown: Shown,
}

impl Gate {
    /// A replica that is still sound has forgotten nothing, so it keeps its incarnation.
    pub fn new(
        setup: &Setup,
        (trust, mut incarnations): (Trust, Incarnations),
        nonce: u64,
        now: Now,
    ) -> Self {
        let sound = trust == Trust::Sound;
        if !sound {
            incarnations.renew(setup, nonce);
        }
        Self {
            trust,
            may_have_forgotten: !sound,
            began_as_copy: !trust.looks_intact(),
            started_ms: now.steady_ms,
            incarnations,
            floor: sound.then(Position::default),
            reports: BTreeMap::new(),
            met_ms: BTreeMap::new(),
            since_ms: now.steady_ms,
            doubted_ms: None,
            awaits_repair: false,
            report_due_ms: 0,
            shown: Shown::default(),
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = (RelayId, &Report)> {
        self.reports
            .iter()
            .map(|(&peer, (report, _))| (peer, report))
    }

    pub fn report_of(&self, peer: RelayId) -> Option<&Report> {
        self.reports.get(&peer).map(|(report, _)| report)
    }
}
