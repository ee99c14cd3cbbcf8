//! One offer. Real columns and cover take the same steps, but for one copy.

use std::time::Duration;

use lantern_committee::split;
use lantern_protocol::{Columns, RelayId, SignedDirectory};
use lantern_round::{Offer, Task, ToRelay};
use rand::CryptoRng;

use crate::handoff::{Handoff, LOCK_WAIT};
use crate::{Arrangement, Portion};

/// A round that the agent answers. Only [`Invites`](crate::Invites) makes one, and only one for a
/// shard and round.
#[derive(Debug)]
pub struct Assignment {
    pub(crate) task: Task,
    pub(crate) directory: SignedDirectory,
    /// The last to invite her. On a rota, that is the leader, even if it has only just taken over.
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

    /// The frame for each relay.
    pub(crate) fn offers(
        self,
        portion: Portion,
        handoff: &Handoff,
        rng: &mut impl CryptoRng,
    ) -> Vec<(RelayId, ToRelay)> {
        let (shard, round, settings) = (
            self.task.shard(),
            self.task.round(),
            &self.directory.settings,
        );
        let seats = match self.task {
            Task::Committee(duty) => Some(duty.seats),
            Task::Rota { .. } => None,
        };
        let plan = handoff.take((shard, round, seats), portion, settings.column_bytes);
        let channels = usize::from(portion.arrangement.channels());
        let real = |bucket: usize, column: usize| {
            let (channel, lane) = portion.place(column);
            let lane = plan.as_ref()?.channels[bucket * channels + channel].get(lane)?;
            Some((lane.class, &lane.bytes[..]))
        };
        let frame = |offer| ToRelay::Offer {
            shard,
            round,
            offer,
        };
        if let Task::Committee(duty) = self.task {
            let shares = split(&self.directory, &duty, portion.lanes, real, rng);
            let frames = shares.map(|share| frame(Offer::Shares(duty.seats, share)));
            return duty.seats.0.into_iter().zip(frames).collect();
        }
        let (each, column_bytes) = (portion.columns(), usize::from(settings.column_bytes));
        let mut columns = vec![0; settings.buckets_of(shard).len() * each * column_bytes];
        rng.fill_bytes(&mut columns);
        for (nth, column) in columns.chunks_mut(column_bytes).enumerate() {
            if let Some((_, bytes)) = real(nth / each, nth % each) {
                column.copy_from_slice(bytes);
            }
        }
        let offer = match portion.arrangement {
            Arrangement::Whole => Offer::Columns(columns.into()),
            Arrangement::Light { .. } => Offer::Channels(Columns {
                places: portion.places().collect(),
                bytes: columns.into(),
            }),
        };
        vec![(self.inviter, frame(offer))]
    }
}
