//! How long each kind of party took to get over the workload's faults.

use std::fmt;

use lantern_judge::replay::majority_regained_ms;
use lantern_workload::{Absences, FaultKind};
use serde::Serialize;

use super::deliveries::Deliveries;
use super::waits::Waits;
use crate::replay::Stage;
use crate::replay::meter::Load;
use crate::replay::record::{Received, Steps};

#[derive(Debug, Serialize)]
pub struct Recovery {
    /// From a live phone's last return until its cursor has passed all that it missed.
    pub backlog: Waits,
    /// From when a live phone's bucket has a majority again until its cursor has passed a page made since.
    pub phone_current: Waits,
    /// From a relay's last restart until it has the newest pages, and until it has all.
    pub relay_current: Waits,
    pub relay_whole: Waits,
    /// From an agent's restart until a phone shows something more of hers, if any was still to.
    pub agent_sends: Waits,
}

impl Recovery {
    /// `replicas` are each bucket's.
    pub fn of(
        (stage, replicas): (&Stage, &[Vec<usize>]),
        (start_unix_ms, received, relays): (u64, &[Received], &[Load]),
        deliveries: &Deliveries,
        absences: &Absences,
    ) -> Self {
        let (workload, settings) = (&stage.workload, &stage.directory().settings);
        // From then until the cursor is no more than so many rounds short of that time's.
        let catch_up = |steps: &Steps, at_ms: u64, rounds: u64| {
            let from_ms = start_unix_ms + at_ms;
            let wanted = settings.round_at(from_ms).0;
            let (reached_ms, _) = steps.iter().find(|(_, round)| round + rounds >= wanted)?;
            Some(reached_ms.saturating_sub(from_ms))
        };
        let cursors = || received.iter().flat_map(|part| &part.cursors);
        let backlogs = cursors().filter_map(|(id, _, steps)| {
            let back_ms = absences.of_member(*id).last()?.end;
            (back_ms < u64::MAX).then(|| catch_up(steps, back_ms, settings.page_rounds()))
        });
        let regained = Vec::from_iter(replicas.iter().map(|it| majority_regained_ms(workload, it)));
        let outages = cursors().filter_map(|(_, bucket, steps)| {
            Some(catch_up(steps, (*regained.get(usize::from(bucket.0))?)?, 0))
        });
        let restarts = (workload.faults.iter()).filter(|it| it.fault == FaultKind::Restart);
        let agents = restarts.flat_map(|it| it.organizers.iter().map(|id| (*id, it.at_ms)));
        let sends_again = |(organizer, at_ms)| {
            let is_hers = |send: usize| workload.sends[send].organizer == organizer;
            let hers = (deliveries.offered.iter()).filter(|row| row.send.is_some_and(is_hers));
            let waits = hers.filter_map(|row| match row.shown {
                Some((shown_ms, _)) => shown_ms.checked_sub(at_ms).map(Some),
                None => Some(None),
            });
            waits.min_by_key(|wait| wait.unwrap_or(u64::MAX))
        };
        let restarted = || relays.iter().filter_map(|it| it.restart);
        Self {
            backlog: Waits::new(backlogs),
            phone_current: Waits::new(outages),
            relay_current: Waits::new(restarted().map(|it| it.current_ms)),
            relay_whole: Waits::new(restarted().map(|it| it.whole_ms)),
            agent_sends: Waits::new(agents.filter_map(sends_again)),
        }
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = [
            ("a phone's return to the end of its backlog", &self.backlog),
            (
                "a majority's return to a current phone",
                &self.phone_current,
            ),
            ("a relay's restart to its newest pages", &self.relay_current),
            ("a relay's restart to all its pages", &self.relay_whole),
            ("an agent's restart to more being shown", &self.agent_sends),
        ];
        let mut seen = lines.into_iter().filter(|(_, waits)| waits.count > 0);
        seen.try_for_each(|(what, waits)| writeln!(f, "{what}: {waits}"))
    }
}
