//! One offer. Real columns and cover take the same steps, but for one copy.

use std::time::Duration;

use lantern_protocol::{Columns, RelayId, SignedDirectory};
use lantern_round::{Offer, Task};
use rand::CryptoRng;

use crate::{Arrangement, Handoff, Portion};

/// A round that the agent answers. Only [`Invites`](crate::Invites) makes one, and but for trials only one
/// for a shard and round.
#[derive(Debug)]
pub struct Assignment {
    pub(crate) task: Task,
    pub(crate) directory: SignedDirectory,
    /// The last to invite her. On a rota, that is the leader, even if it has only just taken over.
    pub(crate) inviter: RelayId,
    pub(crate) lanes: u16,
    /// The inviter has lost her last offers, and gets only cover until it has published some.
    pub(crate) is_trial: bool,
}

impl Assignment {
    /// Longer than making the offers takes. Send them this long after starting, so that their time
    /// does not show what is in them.
    pub const MAKING: Duration = Duration::from_millis(10);

    pub fn task(&self) -> &Task {
        &self.task
    }

    /// With no `handoff`, it is all cover.
    pub(crate) fn offer(
        &self,
        portion: Portion,
        handoff: Option<&Handoff>,
        rng: &mut impl CryptoRng,
    ) -> Offer {
        let (shard, settings) = (self.task.shard(), &self.directory.settings);
        let plan = handoff
            .and_then(|it| it.take((shard, self.task.round()), portion, settings.column_bytes));
        let channels = usize::from(portion.arrangement.channels());
        let real = |bucket: usize, column: usize| {
            let (channel, lane) = portion.place(column);
            let lane = plan.as_ref()?.channels[bucket * channels + channel].get(lane)?;
            Some(&lane.bytes[..])
        };
        let (each, column_bytes) = (portion.columns(), usize::from(settings.column_bytes));
        let mut columns = vec![0; settings.buckets_of(shard).len() * each * column_bytes];
        rng.fill_bytes(&mut columns);
        for (nth, column) in columns.chunks_mut(column_bytes).enumerate() {
            if let Some(bytes) = real(nth / each, nth % each) {
                column.copy_from_slice(bytes);
            }
        }
        match portion.arrangement {
            Arrangement::Whole => Offer::Columns(columns.into()),
            Arrangement::Light { .. } => Offer::Channels(Columns {
                places: portion.places().collect(),
                bytes: columns.into(),
            }),
        }
    }
}
