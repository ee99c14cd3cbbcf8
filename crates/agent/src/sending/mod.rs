//! Where the outbox meets the send path, which is the crate `lantern-sending`.

pub mod budget;

use std::collections::BTreeSet;

use lantern_notification::Priority;
use lantern_sending::{Covered, Notification, Sender};
use rayon::prelude::*;

use crate::cohorts::Cohorts;
use crate::outbox::Stored;
use crate::outbox::source::Source;
use crate::roster::Roster;
use crate::{Error, now_ms, threads};

/// About how many columns one signer is given at a time: a few milliseconds' work.
const PIECE_COLUMNS: usize = 8;

/// Those who make up whole cohorts see the alert by their cohort's record, unless it is merged.
pub fn enqueue(
    sender: &mut Sender,
    number: u32,
    alert: &Stored,
    roster: &Roster,
    cohorts: &Cohorts,
) {
    let (priority, to) = (alert.priority(), |person| Notification {
        alert: number,
        person,
    });
    let mut rest = alert.unsaved.clone();
    if !(alert.merge || alert.is_notice || alert.express) && rest.len() > 1 {
        for (bucket, _) in roster
            .by_bucket(&rest)
            .filter(|(_, people)| people.len() > 1)
        {
            let whole = cohorts.cover(bucket, &mut rest, now_ms());
            let covered = Covered {
                cohorts: whole
                    .iter()
                    .map(|it| (it.key.clone(), it.members.len()))
                    .collect(),
                members: whole
                    .iter()
                    .flat_map(|it| &it.members)
                    .map(|it| to(*it))
                    .collect(),
            };
            sender.enqueue_covered(bucket, priority, covered);
        }
    }
    for person in rest {
        if let Some(bucket) = roster.bucket(person) {
            sender.enqueue(bucket, priority, to(person));
        }
    }
}

/// Columns that are already offered may still be saved.
pub fn withdraw(sender: &mut Sender, alert: &Stored, roster: &Roster) {
    let buckets = BTreeSet::from_iter(alert.unsaved.iter().filter_map(|it| roster.bucket(it)));
    sender.cancel(alert.id, &buckets, now_ms());
}

/// Signs for the few buckets that can least wait, on up to `threads` threads.
pub fn refill(sender: &mut Sender, source: &Source, threads: usize) -> Result<(), Error> {
    let buckets = (PIECE_COLUMNS / sender.lanes().max(1)).max(2) * threads;
    let run = |refill: lantern_sending::Refill| refill.run(source, &mut rand::rng());
    sender.refill(buckets, now_ms(), |refills, priority| {
        let drafted: Result<Vec<_>, Error> = match priority {
            // An express alert is signed here, so that it never queues behind another agent's surge.
            Priority::Express => refills.into_iter().map(run).collect(),
            _ => threads::signers().install(|| refills.into_par_iter().map(run).collect()),
        };
        source.write_ahead(drafted?.concat())
    })
}
