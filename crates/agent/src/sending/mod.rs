//! Where the outbox meets the send path, which is the crate `lantern-sending`.

pub mod budget;
mod filled;
mod size;

use lantern_notification::{Layout, Priority, Spacing};
use lantern_protocol::fresh;
use lantern_sending::{
    Arrangement, Channel, Exposure, Notification, Recipients, Refill, SEAM_BYTES, Sender,
};
use parking_lot::Mutex;

use crate::cohorts::Cohorts;
use crate::outbox::source::Source;
use crate::outbox::{self, Stored};
use crate::roster::Roster;
use crate::store::{Store, unless_damaged};
use crate::{Error, Result, threads};
use filled::Filled;
use size::Size;

const SAMPLED_NOTICES: usize = 16;
/// The fullest of some thousands of channels is this many standard deviations above the mean.
const FULLEST_DEVIATIONS: f64 = 4.0;
/// About how many columns one signer is given at a time: some ten milliseconds' work. Between pieces all
/// signers wait while a shard's plan is copied.
const PIECE_COLUMNS: usize = 48;

/// In each channel, those whom an alert is unsaved for.
pub type Channels = Vec<(Channel, Parts)>;
/// Those of one channel, with the number of their [part](Stored::part_of), in its order.
pub type Parts = Vec<(usize, Recipients)>;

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
    let has_cohorts = !(alert.merge || alert.is_notice || alert.is_express());
    let mut all = Vec::new();
    for (text, part) in alert.parts(alert.unsaved()).into_iter().enumerate() {
        for (channel, mut rest) in roster.channels_of(&part) {
            threads::pace();
            let mut recipients = Recipients::default();
            if has_cohorts && rest.len() > 1 {
                for (cohort, members) in cohorts.cover(channel, &mut rest, now_ms) {
                    recipients.cohorts.push((cohort.key.clone(), members.len()));
                    recipients.members.extend(members.into_iter().map(to));
                }
            }
            recipients.others = rest.into_iter().map(to).collect();
            all.push((channel, vec![(text, recipients)]));
        }
    }
    joined(all)
}

/// For each bucket, about as many of the alert's recipients as its fullest channel will have under an
/// arrangement that is to come. Their true channels would take a reading of the whole roster.
pub fn fullest(alert: &Stored, roster: &Roster, arrangement: Arrangement) -> Channels {
    let mut all = Vec::new();
    for (text, part) in alert.parts(alert.unsaved()).into_iter().enumerate() {
        for bucket in (roster.channels_of(&part)).chunk_by(|a, b| a.0.bucket == b.0.bucket) {
            let people = bucket.iter().flat_map(|it| &it.1);
            let mean = people.clone().count() as f64 / f64::from(arrangement.channels());
            let most = people.take((mean + FULLEST_DEVIATIONS * mean.sqrt()).ceil() as usize);
            let recipients = Recipients {
                others: (most.map(|&person| Notification { alert: 0, person })).collect(),
                ..Recipients::default()
            };
            all.push((Channel::first(bucket[0].0.bucket), vec![(text, recipients)]));
        }
    }
    joined(all)
}

/// With each channel once.
fn joined(mut all: Channels) -> Channels {
    all.sort_by_key(|it| it.0);
    all.dedup_by(|later, first| {
        let is_same = later.0 == first.0;
        if is_same {
            first.1.append(&mut later.1);
        }
        is_same
    });
    all
}

/// Notes the bytes that each text takes in each channel: to show it, and to follow that.
pub fn measure(
    alert: &Stored,
    channels: &mut Channels,
    roster: (&Roster, &Store),
    sender: &Sender,
) -> Result<()> {
    let form = (Layout::of(&sender.directory().settings), sender.spacing());
    let all = channels.iter_mut().flat_map(|it| &mut it.1);
    if alert.merge {
        let mut filled = Filled::sample(alert, roster, form)?;
        for (part, it) in all {
            it.bytes = [filled.bytes(it, *part) as u32, 0];
            it.text_bytes = filled.mean_bytes() as u32;
        }
        return Ok(());
    }
    if alert.is_notice {
        let each = notice_bytes(alert, roster, form)? + SEAM_BYTES;
        all.for_each(|(_, it)| it.bytes = [(it.others.len() * each) as u32, 0]);
        return Ok(());
    }
    let size = |text| {
        Ok(Size::new(
            outbox::encode(alert.content_of_text(text))?,
            form,
        ))
    };
    let texts = alert.all_texts().count();
    let mut sizes: Vec<_> = (0..texts).map(size).collect::<Result<_>>()?;
    for (part, it) in all {
        threads::pace();
        let (size, showing) = (
            &mut sizes[*part % texts],
            it.cohorts.len() + it.others.len(),
        );
        it.bytes = [showing, it.members.len()].map(|records| size.bytes(records) as u32);
        it.text_bytes = size.bytes(1) as u32;
    }
    Ok(())
}

/// Each has a text of its own. The first few stand for the rest.
fn notice_bytes(
    notice: &Stored,
    (roster, store): (&Roster, &Store),
    (layout, spacing): (Layout, Spacing),
) -> Result<usize> {
    let (sent_ms, mut sizes) = (notice.content(String::new()).sent_ms, Vec::new());
    let people = notice
        .unsaved()
        .iter()
        .filter(|it| roster.bucket(*it).is_some());
    for person in people.take(SAMPLED_NOTICES) {
        if let Some(it) = unless_damaged(roster.notice(store, person))? {
            sizes.push(
                outbox::encode(it.content(notice.id, sent_ms))?.stream_bytes(1, layout, spacing),
            );
        }
    }
    Ok(sizes.iter().sum::<usize>().div_ceil(sizes.len().max(1)))
}

/// Those of all its texts in one channel.
pub fn bytes(texts: &Parts) -> [usize; 2] {
    [0, 1].map(|nth| texts.iter().map(|it| it.1.bytes[nth] as usize).sum())
}

/// Signs for the few channels that can least wait, on up to `threads` threads.
pub fn refill(sender: &mut Sender, source: &Source, threads: usize, now_ms: u64) -> Result<()> {
    let channels = match threads::is_short() {
        true => (threads::slice(PIECE_COLUMNS) / sender.pace().lanes.max(1)).max(2),
        false => (PIECE_COLUMNS / sender.pace().lanes.max(1)).max(2) * threads,
    };
    let run = |refill: Refill| seal(refill, source);
    let is_alone = threads::simulated_uptime_ms().is_some() || threads::is_short();
    sender.refill(channels, now_ms, |refills, priority| {
        let packed: Result<Vec<_>> = match priority {
            // An express alert is signed here, so that it never queues behind another agent's surge.
            Priority::Express => refills.into_iter().map(run).collect(),
            _ if is_alone => refills.into_iter().map(run).collect(),
            _ => run_on_signers(refills, source),
        };
        source.write_ahead(packed?.concat())
    })
}

fn seal(
    refill: Refill,
    source: &impl lantern_sending::Source<Error = Error>,
) -> Result<Vec<Exposure>> {
    threads::pace();
    refill.run(source, &mut fresh::rng())
}

/// For a merged alert, this thread reads each channel's rows while the signers work on the ones before. Signers that read
/// their own spend half their time waking each other for the store.
fn run_on_signers(refills: Vec<Refill>, source: &Source) -> Result<Vec<Vec<Exposure>>> {
    let sealed = &Mutex::new(Vec::new());
    threads::signers().in_place_scope(|scope| {
        refills.into_iter().try_for_each(|refill| {
            let source = source.with_rows_of(refill.upcoming())?;
            scope.spawn(move |_| {
                let exposures = seal(refill, &source);
                sealed.lock().push(exposures);
            });
            Ok::<_, Error>(())
        })
    })?;
    sealed.lock().drain(..).collect()
}
