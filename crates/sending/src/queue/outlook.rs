//! How many columns are to go before what is left of an alert in one channel has been offered.

use lantern_notification::{AlertId, Role};
use lantern_protocol::Round;

use super::{Backlog, Coming, Job, Queue};
use crate::rank::Rank;

/// Columns go by their rank, and then by their job's serial number.
pub(crate) type Place = (Rank, u64);

/// The columns that must go in one channel for an alert to have gone there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub own: u64,
    /// Those of her other alerts that go first.
    pub ahead: u64,
}

/// When what is left of an alert in one channel can have been offered.
pub(crate) struct Outlook {
    pub round: Round,
    pub load: Load,
}

impl Outlook {
    /// For an alert with `own` columns left, which go by the time that `all` have.
    pub fn of(own: usize, all: usize, coming: Coming) -> Self {
        let (own, ahead) = (own as u64, all.saturating_sub(own) as u64);
        let round =
            Round(coming.next.0 + (coming.share.rounds(all as u64) - 1) * coming.page_rounds);
        Self {
            round,
            load: Load { own, ahead },
        }
    }
}

impl Job {
    /// The part of its columns that the packer has yet to be given.
    fn unfed(&self) -> impl Iterator<Item = (Place, f32)> {
        let ranks = match self.backlog {
            Backlog::Alert { priority, .. } => {
                Some([Rank::of(Role::Show, priority), Rank::Following])
            }
            Backlog::Key(_) | Backlog::Mark(_) => None,
        };
        let left = self.backlog.records().into_iter().zip(self.size);
        let parts = ranks.into_iter().flatten().zip(left);
        parts
            .filter(|(_, it)| it.0 > 0)
            .map(|(rank, (left, size))| {
                let booked = self.columns[usize::from(rank == Rank::Following)].max(1);
                (
                    (rank, self.serial),
                    booked as f32 * left as f32 / size as f32,
                )
            })
    }
}

impl Queue {
    /// That of a column of this rank that has these alerts.
    pub fn place(&self, rank: Rank, alerts: &[AlertId]) -> Option<Place> {
        let serials = alerts.iter().filter_map(|it| self.jobs.get(it));
        Some((rank, serials.map(|it| it.serial).min()?))
    }

    /// The columns of one alert that are not signed yet.
    pub fn unsigned(&self, id: AlertId) -> impl Iterator<Item = (Place, f32)> {
        let unfed = self.jobs.get(&id).into_iter().flat_map(Job::unfed);
        unfed.chain(self.fed().filter(move |it| it.0 == id).map(|it| it.1))
    }

    /// Those of all alerts, as far as `last`.
    pub fn unsigned_up_to(&self, last: Place) -> f32 {
        let totals = self.totals.get_or_init(|| {
            let mut totals = Vec::from_iter(self.jobs.values().flat_map(Job::unfed));
            totals.sort_unstable_by_key(|it| it.0);
            (1..totals.len()).for_each(|nth| totals[nth].1 += totals[nth - 1].1);
            totals
        });
        let unfed = totals[..totals.partition_point(|it| it.0 <= last)].last();
        let fed = self.fed().map(|it| it.1).filter(|it| it.0 <= last);
        unfed.copied().into_iter().chain(fed).map(|it| it.1).sum()
    }

    fn fed(&self) -> impl Iterator<Item = (AlertId, (Place, f32))> {
        (self.packer.columns_left()).filter_map(|(id, role, priority, columns)| {
            Some((id, (self.place(Rank::of(role, priority), &[id])?, columns)))
        })
    }
}
