//! Where the outbox meets the send path, which is the crate `lantern-sending`.

pub mod budget;

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::{Alert, Content, Priority};
use lantern_protocol::{Bucket, Settings, fresh};
use lantern_sending::{Notification, Recipients, Sender};
use rayon::prelude::*;

use crate::cohorts::Cohorts;
use crate::outbox::source::Source;
use crate::outbox::{self, Stored};
use crate::roster::Roster;
use crate::{Error, threads};

/// About how many people's records and merged values, or their notices, fit a column.
const PERSONAL_EACH_COLUMN: usize = 3;
/// About how many columns one signer is given at a time: a few milliseconds' work.
const PIECE_COLUMNS: usize = 8;

/// About how many columns an alert takes in a bucket.
pub struct Columns {
    encoded: Alert,
    is_personal: bool,
    column_bytes: usize,
}

impl Columns {
    /// `text` is the alert's, or for a merged one an example.
    pub fn of(alert: &Stored, text: String, settings: &Settings) -> Result<Self, Error> {
        let content = alert.content();
        Ok(Self {
            encoded: outbox::encode(Content { text, ..content })?,
            is_personal: alert.merge || alert.is_notice,
            column_bytes: settings.column_bytes.into(),
        })
    }

    pub fn of_records(&self, records: usize) -> usize {
        let columns = |records| self.encoded.estimated_columns(records, self.column_bytes);
        match self.is_personal {
            true => columns(records.min(1)) + records / PERSONAL_EACH_COLUMN,
            false => columns(records),
        }
    }
}

/// Whom the alert is unsaved for. Those who make up whole cohorts see it by their cohort's record,
/// unless it is merged.
pub fn recipients(
    number: u32,
    alert: &Stored,
    roster: &Roster,
    cohorts: &Cohorts,
    now_ms: u64,
) -> Vec<(Bucket, Recipients)> {
    let to = |person| Notification {
        alert: number,
        person,
    };
    let (mut buckets, mut rest) = (BTreeMap::<_, Recipients>::new(), alert.unsaved.clone());
    if !(alert.merge || alert.is_notice || alert.express) && rest.len() > 1 {
        for (bucket, _) in (roster.by_bucket(&rest)).filter(|(_, people)| people.len() > 1) {
            let recipients = buckets.entry(bucket).or_default();
            for it in cohorts.cover(bucket, &mut rest, now_ms) {
                recipients.cohorts.push((it.key.clone(), it.members.len()));
                (recipients.members).extend(it.members.iter().copied().map(to));
            }
        }
    }
    for person in rest {
        if let Some(bucket) = roster.bucket(person) {
            (buckets.entry(bucket).or_default().others).push_back(to(person));
        }
    }
    buckets.into_iter().collect()
}

/// Columns that are already offered may still be saved.
pub fn withdraw(sender: &mut Sender, alert: &Stored, roster: &Roster, now_ms: u64) {
    let buckets = BTreeSet::from_iter(alert.unsaved.iter().filter_map(|it| roster.bucket(it)));
    sender.cancel(alert.id, &buckets, now_ms);
}

/// Signs for the few buckets that can least wait, on up to `threads` threads.
pub fn refill(
    sender: &mut Sender,
    source: &Source,
    threads: usize,
    now_ms: u64,
) -> Result<(), Error> {
    let buckets = (PIECE_COLUMNS / sender.lanes().max(1)).max(2) * threads;
    let run = |refill: lantern_sending::Refill| refill.run(source, &mut fresh::rng());
    sender.refill(buckets, now_ms, |refills, priority| {
        let drafted: Result<Vec<_>, Error> = match priority {
            // An express alert is signed here, so that it never queues behind another agent's surge.
            Priority::Express => refills.into_iter().map(run).collect(),
            _ => threads::signers().install(|| refills.into_par_iter().map(run).collect()),
        };
        source.write_ahead(drafted?.concat())
    })
}
