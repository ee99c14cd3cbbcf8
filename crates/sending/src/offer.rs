//! One offer. Real columns and cover take the same steps, but for one copy.

use std::time::Duration;

use lantern_committee::split;
use lantern_protocol::{RelayId, SignedDirectory};
use lantern_round::{Offer, Task, ToRelay};
use rand::CryptoRng;

use crate::handoff::{Handoff, LOCK_WAIT};

/// A round that the agent answers. Only [`Invites`](crate::Invites) makes one, and only one for a
/// shard and round.
#[derive(Debug)]
pub struct Assignment {
    pub(crate) task: Task,
    pub(crate) directory: SignedDirectory,
    /// The first to invite her. On a rota, that is the leader.
    pub(crate) inviter: RelayId,
    pub(crate) lanes: u16,
}

impl Assignment {
    /// Longer than making the offers takes. Send them this long after starting, so that their time
    /// does not show what is in them.
    pub const MAKING: Duration = LOCK_WAIT.saturating_mul(2);

    pub fn task(&self) -> &Task {
        &self.task
    }

    /// The frame for each relay, with at most `most_lanes` lanes.
    pub fn offers(
        self,
        most_lanes: u16,
        handoff: &Handoff,
        rng: &mut impl CryptoRng,
    ) -> Vec<(RelayId, ToRelay)> {
        let (shard, round, settings) = (
            self.task.shard(),
            self.task.round(),
            &self.directory.settings,
        );
        let lanes = self.lanes.min(most_lanes);
        let seats = match self.task {
            Task::Committee(duty) => Some(duty.seats),
            Task::Rota { .. } => None,
        };
        let plan = handoff.take((shard, round, seats), lanes.into(), settings.column_bytes);
        let real = |bucket: usize, lane: usize| {
            let lane = plan.as_ref()?.buckets[bucket].get(lane)?;
            Some((lane.class, &lane.bytes[..]))
        };
        let frame = |offer| ToRelay::Offer {
            shard,
            round,
            offer,
        };
        if let Task::Committee(duty) = self.task {
            let shares = split(&self.directory, &duty, lanes, real, rng);
            let frames = shares.map(|share| frame(Offer::Shares(duty.seats, share)));
            return duty.seats.0.into_iter().zip(frames).collect();
        }
        let (lanes, column_bytes) = (usize::from(lanes), usize::from(settings.column_bytes));
        let mut columns = vec![0; settings.buckets_of(shard).len() * lanes * column_bytes];
        rng.fill_bytes(&mut columns);
        for (nth, column) in columns.chunks_mut(column_bytes).enumerate() {
            if let Some((_, bytes)) = real(nth / lanes, nth % lanes) {
                column.copy_from_slice(bytes);
            }
        }
        vec![(self.inviter, frame(Offer::Columns(columns.into())))]
    }
}
