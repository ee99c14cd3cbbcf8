//! A part of the phones: some of the live ones, and some of the buckets, whose other
//! members it verifies and whose logs it pulls.

mod crowd;
mod greedy;
mod handset;
mod logs;
mod settle;
mod watcher;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, Scope};
use std::time::Duration;

use anyhow::Result;
use ed25519_dalek::VerifyingKey;
use lantern_notification::MemberKey;
use lantern_phone::{Control, Member, Pool, Reads};
use lantern_protocol::Bucket;
use rayon::prelude::*;

use super::cues::{Clock, Milestone, POLL};
use super::record::{self, Alert, Received, Record, Seen};
use super::sample::Sample;
use super::{Part, Stage, Times};
use crate::members::device;
use crowd::{Orders, Seat};
use handset::Handset;
use lantern_workload::{Absences, Id, PhoneState};
use watcher::Watcher;

/// How long phones may wait for a first page before the workload starts without.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// A thread takes no fewer phones than this, unless there are no more. When all subscribe at once,
/// the phones of a thread wait for each other, and take that for a slow relay.
const LEAST_CROWD: usize = 250;
const PARTS_FOR_A_BUCKET: usize = 4;

struct Phones<'a> {
    orders: Orders,
    stage: &'a Stage,
    sample: Sample,
    devices: Vec<VerifyingKey>,
    live: HashMap<Id, Handset>,
    watchers: Vec<Watcher>,
    /// In the order of the watchers.
    watchers_keys: Vec<MemberKey>,
}

/// Runs this part's phones. Pages wait in `scratch` until the end.
pub fn play(stage: Stage, part: Part, times: Times, scratch: &Path) -> Result<Record> {
    let phones = Phones::new(&stage, part, scratch)?;
    let mut received = Received::default();
    let clock = thread::scope(|scope| {
        let clock = phones.run(scope, (part, times), &mut received);
        phones.orders.stop.store(true, SeqCst);
        clock
    })?;
    times.announce(Milestone::Settled);
    tracing::info!("reading every replica's log");
    received.pages = logs::pull(stage.directory(), &phones.watchers);
    times.announce(Milestone::Read);

    tracing::info!("verifying the members who were not live; the relays may stop now");
    let mut swept = phones.sweep(&clock)?;
    let alarms = |phone: &Handset| phone.alarms.lock().clone();
    received.alarms.extend(phones.handsets().flat_map(alarms));
    let steps = |(id, phone): (&Id, &Handset)| (*id, phone.bucket, phone.steps.lock().clone());
    received.cursors = phones.live.iter().map(steps).collect();
    let mut alerts = HashMap::new();
    for (id, _, shown) in swept.extract_if(.., |(id, ..)| phones.sample.is_live(*id)) {
        let times = shown.iter().map(|(at_ms, alert)| ((id, alert.id), *at_ms));
        received.with_whole_reads.extend(times);
    }
    for (id, bucket, shown) in phones.live_shown(&clock).chain(swept) {
        let mut number = |alert| {
            *alerts.entry(alert).or_insert_with(|| {
                received.alerts.push(alert);
                received.alerts.len() - 1
            })
        };
        let shown = shown
            .into_iter()
            .map(|(at_ms, alert)| (at_ms, number(alert)));
        received.members.push(record::Member {
            id,
            bucket,
            live: phones.live.contains_key(&id),
            shown: shown.collect(),
        });
    }
    Ok(Record {
        part,
        start_unix_ms: clock.start_unix_ms,
        seen: Seen::Phones(received),
    })
}

/// This part's live phones. A few parts share each bucket, so that a process's phones have columns in
/// common, and still do not all get a page at one time.
fn deal(live: &[Id], part: Part, bucket: impl Fn(Id) -> Bucket + Sync) -> Vec<Id> {
    let groups = (part.count / PARTS_FOR_A_BUCKET).max(1);
    let mut live = live.to_vec();
    if groups > 1 {
        live.par_sort_by_cached_key(|id| usize::from(bucket(*id).0) % groups);
    }
    let [start, end] = [part.index, part.index + 1].map(|it| it * live.len() / part.count);
    live[start..end].to_vec()
}

/// A member, their bucket, and what their phone showed at which times of the workload.
type Showings = (Id, Bucket, Vec<(u64, Alert)>);

impl<'a> Phones<'a> {
    fn new(stage: &'a Stage, part: Part, scratch: &Path) -> Result<Self> {
        let mut phones = Self {
            orders: Orders {
                directories: stage.directories.clone(),
                pool: Pool::shared(),
                changes: 0.into(),
                stop: false.into(),
            },
            watchers_keys: Vec::new(),
            stage,
            sample: Sample::draw(&stage.workload, &stage.shared),
            devices: stage.organizers.iter().map(device).collect(),
            live: HashMap::new(),
            watchers: Vec::new(),
        };
        let settings = &stage.directory().settings;
        let shared = &stage.shared;
        let bucket = |id| settings.bucket_of(&stage.population.key(id).public());
        let mine = deal(&phones.sample.live, part, bucket);
        let (past, events) = (stage.past_pages(), stage.workload.phone_events.iter());
        let missed_past = events.filter(|it| past > 0 && it.state == PhoneState::Away);
        let missed_past: HashSet<&Id> = missed_past.flat_map(|it| &it.members).collect();
        let handset = |id| {
            let first = if missed_past.contains(&id) { 0 } else { past };
            let handset =
                Handset::new(bucket(id), shared.reads_of(id), shared.choice_of(id), first);
            handset.set_online(first == past);
            handset
        };
        phones.live = mine.par_iter().map(|&id| (id, handset(id))).collect();
        if shared.tick().is_none() {
            phones
                .sample
                .forget_live(|id| !phones.live.contains_key(id));
        }
        // A bucket cannot be chosen, so draw keys until each has one.
        let mut taken: Vec<bool> = (0..settings.buckets).map(|b| !part.has(b.into())).collect();
        while taken.contains(&false) {
            let key = MemberKey::generate(&mut rand::rng());
            let bucket = settings.bucket_of(&key.public());
            if !std::mem::replace(&mut taken[usize::from(bucket.0)], true) {
                let handset = Handset::new(bucket, Reads::Stream, shared.choice_of(0), past);
                (phones.watchers).push(Watcher::new(&stage.directories, handset, scratch)?);
                phones.watchers_keys.push(key);
            }
        }
        Ok(phones)
    }

    fn member(&self, id: Id, key: MemberKey) -> Member {
        let mut member = Member::new(key.clone());
        for &place in &self.sample.organizers[&id] {
            let pair = self
                .stage
                .population
                .pair(key.public(), place, &self.devices[place]);
            member.add_contact(self.stage.directory().organizers[place].id, pair);
        }
        member
    }

    fn handsets(&self) -> impl Iterator<Item = &Handset> + Clone {
        let watchers = self.watchers.iter().map(|watcher| &watcher.handset);
        watchers.chain(self.live.values())
    }

    /// Watchers have a thread to themselves, since they write to disk and time everyone else.
    fn crowds(&self) -> Vec<Vec<Seat<'_>>> {
        let watchers = (self.watchers.iter().zip(&self.watchers_keys)).map(|(watcher, key)| Seat {
            handset: &watcher.handset,
            watcher: Some(watcher),
            member: Member::new(key.clone()),
        });
        let live = self.live.par_iter().map(|(&id, handset)| Seat {
            handset,
            watcher: None,
            member: self.member(id, self.stage.population.key(id)),
        });
        let (mut live, mut crowds): (Vec<_>, _) = (live.collect(), vec![watchers.collect()]);
        let threads = (live.len() / LEAST_CROWD).clamp(1, rayon::current_num_threads());
        for left in (1..=threads).rev() {
            crowds.push(live.split_off(live.len() - live.len() / left));
        }
        crowds
    }

    fn set_online(&self, members: &[Id], online: bool) {
        let phones = members.iter().filter_map(|id| self.live.get(id));
        phones.for_each(|phone| phone.set_online(online));
        self.orders.changes.fetch_add(1, SeqCst);
    }

    fn run<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        (part, times): (Part, Times),
        received: &mut Received,
    ) -> Result<Clock> {
        for seats in self.crowds() {
            let run = || crowd::run(seats, &self.orders).expect("an event loop can be made");
            thread::Builder::new()
                .name("phones".into())
                .spawn_scoped(scope, run)?;
        }
        let reading = |phone: &Handset| phone.connected.load(Relaxed) || !phone.is_online();
        times.await_ready(CONNECT_TIMEOUT, || self.handsets().all(reading));
        let events = self.stage.workload.phone_events.iter();
        for event in events.filter(|event| event.state == PhoneState::Away) {
            self.set_online(&event.members, false);
        }
        let clock = times.await_clock()?;
        clock.sleep_until_before_start(0);
        if let (each @ 1.., true) = (self.stage.shared.greedy, part.has(0)) {
            scope.spawn(move || {
                let bytes = greedy::run(self.stage.directory(), each, &self.orders.stop);
                tracing::info!(
                    "the greedy client got {} bytes",
                    bytes.expect("an event loop can be made")
                );
            });
        }
        let events = clock.clone();
        let events = scope.spawn(move || self.play_events(&events));

        let total = |count: fn(&Control) -> u64| {
            (self.live.values().map(|phone| count(&phone.control))).sum::<u64>()
        };
        let usual = (self.live.iter()).filter(|(id, _)| self.sample.organizers[*id].len() <= 2);
        let usual_bytes = || -> u64 { usual.clone().map(|it| it.1.control.wire_bytes()).sum() };
        let usual_before = usual_bytes();
        let received_before = total(Control::received_bytes);
        let wake_ups_before = total(Control::radio_wake_ups);
        let counts = || [Control::wire_bytes, Control::dials].map(total);
        let mut before = counts();
        received.load = clock.run_to_stop(|| {
            let now = counts();
            received.wire_bytes.push(now[0] - before[0]);
            received.dials.push(now[1] - before[1]);
            before = now;
        });
        received.received_bytes = total(Control::received_bytes) - received_before;
        received.usual_wire_bytes = usual_bytes() - usual_before;
        received.usual_phones = usual.count() as u64;
        received.radio_wake_ups = total(Control::radio_wake_ups) - wake_ups_before;
        events.join().expect("playing events does not panic");
        received.alarms.extend(self.settle()?);
        Ok(clock)
    }

    fn play_events(&self, clock: &Clock) {
        for event in &self.stage.workload.phone_events {
            while !clock.until(event.at_ms).is_zero() {
                if clock.has_stopped() {
                    return;
                }
                thread::sleep(clock.until(event.at_ms).min(POLL));
            }
            self.set_online(&event.members, event.state == PhoneState::Online);
        }
    }

    fn live_shown(&self, clock: &Clock) -> impl Iterator<Item = Showings> {
        self.live.iter().map(|(id, phone)| {
            let since_start = |&(at_ms, alert): &(u64, Alert)| (clock.since_start_ms(at_ms), alert);
            (
                *id,
                phone.bucket,
                phone.shown.lock().iter().map(since_start).collect(),
            )
        })
    }

    /// A member whose phone was offline when a page arrived gets it a round after coming back.
    fn sweep(&self, clock: &Clock) -> Result<Vec<Showings>> {
        let (stage, settings) = (self.stage, &self.stage.directory().settings);
        let absences = Absences::of(&stage.workload);
        let when_online = |id, (unix_ms, alert)| {
            let at_ms = clock.since_start_ms(unix_ms);
            match absences.next_online_ms(id, at_ms)? {
                online_ms if online_ms == at_ms => Some((at_ms, alert)),
                online_ms => Some((online_ms + u64::from(settings.round_ms), alert)),
            }
        };
        let with_key = |id: &Id| {
            let key = stage.population.key(*id);
            (settings.bucket_of(&key.public()), *id, key)
        };
        let also_live = stage.shared.tick().map_or(&[][..], |_| &self.sample.live);
        let members = self.sample.swept.par_iter().chain(also_live);
        let mut keys: Vec<_> = members.map(with_key).collect();
        keys.sort_by_key(|(bucket, ..)| *bucket);
        let sweep_bucket = |watcher: &Watcher| {
            let bucket = watcher.handset.bucket;
            let keys = &keys[keys.partition_point(|(b, ..)| *b < bucket)
                ..keys.partition_point(|(b, ..)| *b <= bucket)];
            let mut members: Vec<_> = keys
                .iter()
                .map(|(_, id, key)| self.member(*id, key.clone()))
                .collect();
            let shown = watcher.sweep(&mut members)?;
            let showings = keys.iter().zip(shown).map(|(&(_, id, _), shown)| {
                let shown = shown.into_iter().filter_map(|shown| when_online(id, shown));
                (id, bucket, shown.collect())
            });
            Ok(showings.collect::<Vec<Showings>>())
        };
        let buckets: Vec<_> = self
            .watchers
            .par_iter()
            .map(sweep_bucket)
            .collect::<Result<_>>()?;
        Ok(buckets.into_iter().flatten().collect())
    }
}
