//! Where the outbox meets the send path, which is the crate `lantern-sending`.

pub mod budget;
mod filled;

use std::collections::BTreeMap;

use lantern_notification::{Alert, Layout, Priority, Spacing};
use lantern_protocol::fresh;
use lantern_sending::{Arrangement, Channel, Need, Notification, Recipients, Sender};
use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::cohorts::Cohorts;
use crate::outbox::source::Source;
use crate::outbox::{self, Stored};
use crate::roster::Roster;
use crate::store::Store;
use crate::{Error, threads};
use filled::Filled;

/// About how many people's notices fit a column.
const NOTICES_EACH_COLUMN: usize = 3;
/// The fullest of some thousands of channels is this many standard deviations above the mean.
const FULLEST_DEVIATIONS: f64 = 4.0;
/// About how many columns one signer is given at a time: a few milliseconds' work.
const PIECE_COLUMNS: usize = 8;

/// About how many columns an alert takes in a channel.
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

/// In each channel, by the number of their part, those whom an alert is unsaved for.
pub type Channels = BTreeMap<Channel, BTreeMap<usize, Recipients>>;

/// Those who make up whole cohorts see it by their cohort's record, unless it is merged.
pub fn recipients(
    number: u32,
    alert: &Stored,
    roster: &Roster,
    cohorts: &Cohorts,
    now_ms: u64,
) -> Channels {
    let to = |person| Notification {
        alert: number,
        person,
    };
    let mut channels = Channels::new();
    for (text, part) in alert.parts(alert.unsaved()).into_iter().enumerate() {
        let has_cohorts = !(alert.merge || alert.is_notice || alert.is_express());
        for (channel, people) in roster.channels_of(&part) {
            let recipients = channels
                .entry(channel)
                .or_default()
                .entry(text)
                .or_default();
            let mut rest = RoaringBitmap::from_iter(people);
            if has_cohorts && rest.len() > 1 {
                for (cohort, members) in cohorts.cover(channel, &mut rest, now_ms) {
                    recipients.cohorts.push((cohort.key.clone(), members.len()));
                    recipients.members.extend(members.into_iter().map(to));
                }
            }
            recipients.others.extend(rest.into_iter().map(to));
        }
    }
    channels
}

/// For each bucket, about as many of the alert's recipients as its fullest channel will have under an
/// arrangement that is to come. Their true channels would take a reading of the whole roster.
pub fn fullest(alert: &Stored, roster: &Roster, arrangement: Arrangement) -> Channels {
    let mut channels = Channels::new();
    for (text, part) in alert.parts(alert.unsaved()).into_iter().enumerate() {
        for (person, bucket) in part.iter().filter_map(|it| Some((it, roster.bucket(it)?))) {
            let texts = channels.entry(Channel::first(bucket)).or_default();
            let to = Notification { alert: 0, person };
            texts.entry(text).or_default().others.push_back(to);
        }
    }
    for it in channels.values_mut().flat_map(BTreeMap::values_mut) {
        let mean = it.others.len() as f64 / f64::from(arrangement.channels());
        (it.others).truncate((mean + FULLEST_DEVIATIONS * mean.sqrt()).ceil() as usize);
    }
    channels
}

/// The columns that an alert's texts take together in each channel: to show it, and to follow that.
pub fn needs(
    alert: &Stored,
    channels: &Channels,
    roster: (&Roster, &Store),
    sender: &Sender,
) -> Result<Vec<(Channel, [Need; 2])>, Error> {
    let settings = &sender.directory().settings;
    let columns = (alert.all_texts()).map(|text| Columns::of(alert, text.into(), sender));
    let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
    let filled = alert.merge.then(|| Filled::sample(alert, roster, settings));
    let filled = filled.transpose()?;
    let in_channel = |(channel, texts): (&Channel, &BTreeMap<usize, Recipients>)| {
        let each = texts.iter().map(|(text, it)| {
            let text = text % columns.len();
            let columns = &columns[text];
            let filled = filled
                .as_ref()
                .map(|filled| filled.columns(it, text, columns));
            let columns = |showing, following| {
                filled.unwrap_or_else(|| columns.of_records(showing, following))
            };
            it.needs(channel.bucket, alert.priority(), columns)
        });
        let all = each.reduce(|mut all, more| {
            (all.iter_mut().zip(more)).for_each(|(all, more)| all.columns += more.columns);
            all
        });
        Some((*channel, all?))
    };
    Ok(channels.iter().filter_map(in_channel).collect())
}

/// A bucket's channels go side by side, so it is booked for the one that takes longest.
pub fn needs_of_buckets(needs: &[(Channel, [Need; 2])]) -> Vec<Need> {
    let longest = |channels: &[(Channel, [Need; 2])]| {
        let each = channels.iter().map(|it| it.1);
        each.max_by_key(|[showing, following]| showing.columns + following.columns)
    };
    let buckets = needs.chunk_by(|a, b| a.0.bucket == b.0.bucket);
    buckets.filter_map(longest).flatten().collect()
}

/// Signs for the few channels that can least wait, on up to `threads` threads.
pub fn refill(
    sender: &mut Sender,
    source: &Source,
    threads: usize,
    now_ms: u64,
) -> Result<(), Error> {
    let channels = (PIECE_COLUMNS / sender.lanes().max(1)).max(2) * threads;
    let run = |refill: lantern_sending::Refill| refill.run(source, &mut fresh::rng());
    sender.refill(channels, now_ms, |refills, priority| {
        let packed: Result<Vec<_>, Error> = match priority {
            // An express alert is signed here, so that it never queues behind another agent's surge.
            Priority::Express => refills.into_iter().map(run).collect(),
            _ => threads::signers().install(|| refills.into_par_iter().map(run).collect()),
        };
        source.write_ahead(packed?.concat())
    })
}
