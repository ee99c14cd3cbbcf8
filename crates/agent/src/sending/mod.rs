//! Where the outbox meets the send path, which is the crate `lantern-sending`.

pub mod budget;
mod filled;

use std::collections::BTreeMap;

use lantern_notification::{Alert, Layout, Priority, Spacing};
use lantern_protocol::{Bucket, fresh};
use lantern_sending::{Need, Notification, Recipients, Sender};
use rayon::prelude::*;

use crate::cohorts::Cohorts;
use crate::outbox::source::Source;
use crate::outbox::{self, Stored};
use crate::roster::Roster;
use crate::store::Store;
use crate::{Error, threads};
use filled::Filled;

/// About how many people's notices fit a column.
const NOTICES_EACH_COLUMN: usize = 3;
/// About how many columns one signer is given at a time: a few milliseconds' work.
const PIECE_COLUMNS: usize = 8;

/// About how many columns an alert takes in a bucket.
struct Columns {
    encoded: Alert,
    is_notice: bool,
    layout: Layout,
    spacing: Spacing,
}

impl Columns {
    /// `text` is the alert's, or for a merged one its template.
    fn of(alert: &Stored, text: String, sender: &Sender) -> Result<Self, Error> {
        Ok(Self {
            encoded: outbox::encode(alert.content(text))?,
            is_notice: alert.is_notice,
            layout: Layout::of(&sender.directory().settings),
            spacing: sender.spacing(),
        })
    }

    fn of_records(&self, showing: usize, following: usize) -> usize {
        let columns = |records| (self.encoded).spaced_columns(records, self.layout, self.spacing);
        match self.is_notice {
            true => columns((showing.min(1), 0)) + showing / NOTICES_EACH_COLUMN,
            false => columns((showing, following)),
        }
    }
}

/// In each bucket, by the number of their part, those whom an alert is unsaved for.
pub type Buckets = BTreeMap<Bucket, BTreeMap<usize, Recipients>>;

/// Those who make up whole cohorts see it by their cohort's record, unless it is merged.
pub fn recipients(
    number: u32,
    alert: &Stored,
    roster: &Roster,
    cohorts: &Cohorts,
    now_ms: u64,
) -> Buckets {
    let to = |person| Notification {
        alert: number,
        person,
    };
    let mut buckets = Buckets::new();
    for (text, mut rest) in alert.parts(alert.unsaved()).into_iter().enumerate() {
        if !(alert.merge || alert.is_notice || alert.is_express()) && rest.len() > 1 {
            for (bucket, _) in (roster.by_bucket(&rest)).filter(|(_, people)| people.len() > 1) {
                let recipients = buckets.entry(bucket).or_default().entry(text).or_default();
                for (cohort, members) in cohorts.cover(bucket, &mut rest, now_ms) {
                    recipients.cohorts.push((cohort.key.clone(), members.len()));
                    recipients.members.extend(members.into_iter().map(to));
                }
            }
        }
        for person in rest {
            if let Some(bucket) = roster.bucket(person) {
                let recipients = buckets.entry(bucket).or_default().entry(text).or_default();
                recipients.others.push_back(to(person));
            }
        }
    }
    buckets
}

/// The columns that an alert's texts take together.
pub fn needs(
    alert: &Stored,
    buckets: &Buckets,
    roster: (&Roster, &Store),
    sender: &Sender,
) -> Result<Vec<Need>, Error> {
    let settings = &sender.directory().settings;
    let columns = (alert.all_texts()).map(|text| Columns::of(alert, text.into(), sender));
    let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
    let filled = alert.merge.then(|| Filled::sample(alert, roster, settings));
    let filled = filled.transpose()?;
    let in_bucket = |(bucket, texts): (&Bucket, &BTreeMap<usize, Recipients>)| {
        let each = texts.iter().map(|(text, it)| {
            let text = text % columns.len();
            let columns = &columns[text];
            let filled = filled
                .as_ref()
                .map(|filled| filled.columns(it, text, columns));
            let columns = |showing, following| {
                filled.unwrap_or_else(|| columns.of_records(showing, following))
            };
            it.needs(*bucket, alert.priority(), columns)
        });
        each.reduce(|mut all, more| {
            (all.iter_mut().zip(more)).for_each(|(all, more)| all.columns += more.columns);
            all
        })
    };
    Ok(buckets.iter().filter_map(in_bucket).flatten().collect())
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
        let packed: Result<Vec<_>, Error> = match priority {
            // An express alert is signed here, so that it never queues behind another agent's surge.
            Priority::Express => refills.into_iter().map(run).collect(),
            _ => threads::signers().install(|| refills.into_par_iter().map(run).collect()),
        };
        source.write_ahead(packed?.concat())
    })
}
