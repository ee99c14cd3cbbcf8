//! One thread's phones, and how long each waited for each page.
//!
//! For promise 1, a page counts as read once those that its alerts may begin in are read too.

use std::ops::Range;
use std::time::Duration;

use lantern_fake_network::Flights;
use lantern_notification::MemberKey;
use lantern_phone::{Event, Member, Pool, Reads, SimulatedPhone};
use lantern_protocol::{Directories, PageNumber, Shard};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::outcome::{Group, Tallies};
use crate::scenario::Part;
use crate::wires::{Access, Shared};
use crate::world::{BEGINS_MS, PROMISED_MS, SETTLED_MS, Saved, World};

const STARTS_WITHIN_MS: u64 = 10_000;
/// Phones that were away come back within this time.
const RETURNS_WITHIN_MS: u64 = 1000;
const DOZE: Duration = Duration::from_secs(60);

pub struct Crowd<'a> {
    world: &'a World,
    wires: Shared,
    phones: Vec<Handset>,
    timers: Flights<usize>,
    /// When each goes online or offline.
    switches: Flights<(usize, bool)>,
    tallies: Tallies,
    rng: StdRng,
}

struct Handset {
    phone: SimulatedPhone,
    network: u32,
    shard: Shard,
    group: Group,
    away: Range<u64>,
    /// When it last went online.
    started_ms: u64,
    /// The first page that it has not read.
    next: u64,
    /// Later ones that it has.
    ahead: Vec<u32>,
    span_pages: u64,
    wake_ms: u64,
    /// Its earliest entry among the timers, which may be sooner.
    timer_ms: u64,
}

impl<'a> Crowd<'a> {
    pub fn new(world: &'a World, wires: Shared, thread: u16) -> Self {
        let (scenario, pool) = (&world.scenario, Pool::shared());
        let mut crowd = Self {
            world,
            wires,
            phones: Vec::new(),
            timers: Flights::default(),
            switches: Flights::default(),
            tallies: Tallies::default(),
            rng: world.rng(1, thread),
        };
        let networks = (thread.into()..scenario.size.phones).step_by(scenario.size.threads.into());
        crowd.phones.reserve_exact(networks.len());
        // The phones of a bucket can share a key, since nothing is sent to them.
        let mut keys = vec![None; world.settings().buckets.into()];
        while keys.iter().any(Option::is_none) {
            let key = MemberKey::generate(&mut crowd.rng);
            let bucket = world.settings().bucket_of(&key.public());
            keys[usize::from(bucket.0)] = Some(key);
        }
        for (network, key) in networks.zip(keys.iter().flatten().cycle()) {
            let shared =
                (scenario.networks).filter(|_| network / 100 % 10 < scenario.sharing_tenths);
            let network = shared.map_or(network, |count| network % count);
            crowd.add(network, Member::new(key.clone()), pool.clone());
        }
        crowd
    }

    fn add(&mut self, network: u32, member: Member, pool: Pool) {
        let (scenario, index, rng) = (&self.world.scenario, self.phones.len(), &mut self.rng);
        let absence = scenario.absence.clone();
        let absence = absence.filter(|_| rng.random_ratio(scenario.away_sixths, 6));
        let group = match (&absence, rng.random_range(0..10)) {
            (_, 0) if scenario.is_mixed => Group::Polling,
            (_, 5..) if scenario.is_half_polling => Group::Polling,
            (Some(_), _) => Group::Returning,
            (_, 1) if scenario.is_mixed => Group::Dozing,
            _ => Group::Streaming,
        };
        let (back_ms, dial_ms) = match scenario.dials_within_ms {
            Some(within_ms) => (0, rng.random_range(0..within_ms)),
            None => (rng.random_range(0..RETURNS_WITHIN_MS), 0),
        };
        let away = absence.map_or(u64::MAX..u64::MAX, |it| it.start..it.end + back_ms);
        if away.start > 0 {
            (self.switches).push(rng.random_range(0..STARTS_WITHIN_MS), (index, true));
        }
        if !away.is_empty() {
            self.switches.push(away.start, (index, false));
            self.switches.push(away.end + dial_ms, (index, true));
        }
        let next = if away.start > 0 {
            scenario.history_pages
        } else {
            0
        };
        let shard = self.world.shard_of(member.bucket(self.world.directory()));
        let directories = Directories::clone(&self.world.directories);
        let first = Some(PageNumber(next));
        let mut phone = SimulatedPhone::new(directories, member, first, pool, BEGINS_MS);
        if index % 10 >= scenario.restarted_tenths {
            phone.trust_clock(BEGINS_MS);
        }
        self.phones.push(Handset {
            phone,
            network,
            shard,
            group,
            away,
            started_ms: 0,
            next,
            ahead: Vec::new(),
            span_pages: scenario.span_pages,
            wake_ms: u64::MAX,
            timer_ms: u64::MAX,
        });
    }

    pub fn handle_time(&mut self, now_ms: u64) {
        while let Some((index, is_online)) = self.switches.pop(now_ms) {
            match is_online {
                true => self.start(index, now_ms),
                false => self.phones[index].phone.go_offline(),
            }
        }
        while let Some(index) = self.timers.pop(now_ms) {
            let handset = &mut self.phones[index];
            if handset.timer_ms <= now_ms {
                handset.timer_ms = u64::MAX;
                match handset.wake_ms <= now_ms {
                    true => self.step(index, now_ms),
                    false => self.set_timer(index),
                }
            }
        }
    }

    pub fn step(&mut self, index: usize, now_ms: u64) {
        let (handset, mut events, mut pages) = (&mut self.phones[index], Vec::new(), Vec::new());
        let stepped =
            (handset.phone).step_noting(BEGINS_MS + now_ms, &mut events, |it| pages.push(it.0));
        handset.wake_ms = (stepped.expect("memory does not fail") - BEGINS_MS).max(now_ms + 1);
        for event in events {
            match event {
                Event::Fork(_) | Event::Pruned(_) => panic!("among honest relays: {event:?}"),
                Event::Switched { trouble, .. } => assert!(!trouble.is_lie(), "{trouble}"),
                _ => {}
            }
        }
        for number in pages {
            if !handset.has(number) {
                let saved = self.world.saved(handset.shard, number);
                handset.tally_surge(&saved, now_ms, &mut self.tallies);
            }
            for number in handset.note(number) {
                let saved = self.world.saved(handset.shard, number);
                handset.tally(&saved, (now_ms, true), &mut self.tallies);
            }
        }
        self.set_timer(index);
    }

    /// Pages that were never read count as read now.
    pub fn finish(mut self, now_ms: u64) -> Tallies {
        for handset in &self.phones {
            let is_unread = |number: &u64| !handset.has_span(*number);
            for number in (handset.next..self.world.next_page(handset.shard)).filter(is_unread) {
                let saved = self.world.saved(handset.shard, number);
                if !handset.has(number) {
                    handset.tally_surge(&saved, now_ms, &mut self.tallies);
                }
                handset.tally(&saved, (now_ms, false), &mut self.tallies);
            }
        }
        self.tallies
    }

    fn start(&mut self, index: usize, now_ms: u64) {
        let handset = &mut self.phones[index];
        handset.started_ms = now_ms;
        let access = Access {
            wires: self.wires.clone(),
            client: index,
            network: lantern_feed::Network(handset.network),
            only: match self.world.scenario.lacks(Part::Following) {
                true => self.world.directory().replicas(handset.shard).to_vec(),
                false => Vec::new(),
            },
        };
        let reads = match handset.group {
            Group::Polling => Reads::Poll,
            Group::Dozing => Reads::Doze { every: DOZE },
            _ => Reads::Stream,
        };
        (handset.phone).go_online(
            reads,
            Box::new(access),
            self.rng.random(),
            BEGINS_MS + now_ms,
        );
        self.step(index, now_ms);
    }

    fn set_timer(&mut self, index: usize) {
        let handset = &mut self.phones[index];
        if handset.wake_ms < handset.timer_ms {
            handset.timer_ms = handset.wake_ms;
            self.timers.push(handset.wake_ms, index);
        }
    }
}

impl Handset {
    fn has(&self, number: u64) -> bool {
        number < self.next || self.ahead.binary_search(&(number as u32)).is_ok()
    }

    fn has_span(&self, last: u64) -> bool {
        (last.saturating_sub(self.span_pages)..=last).all(|number| self.has(number))
    }

    /// Returns the pages that count as read now, and did not before.
    fn note(&mut self, number: u64) -> Vec<u64> {
        if self.has(number) {
            return Vec::new();
        }
        let place = self.ahead.partition_point(|it| u64::from(*it) < number);
        self.ahead.insert(place, number as u32);
        let follows = |(page, next): &(&u32, u64)| u64::from(**page) == *next;
        let run = self
            .ahead
            .iter()
            .zip(self.next..)
            .take_while(follows)
            .count();
        self.ahead.drain(..run);
        self.next += run as u64;
        Vec::from_iter((number..=number + self.span_pages).filter(|last| self.has_span(*last)))
    }

    fn tally_surge(&self, saved: &Saved, now_ms: u64, tallies: &mut Tallies) {
        let tally = &mut tallies[self.group];
        if let Some(sent_ms) = saved.sent_ms {
            let from_ms = sent_ms.max(Some(self.away.end).filter(|ms| *ms <= now_ms).unwrap_or(0));
            tally
                .surge
                .add(now_ms - from_ms, saved.surge_columns.into());
        }
    }

    fn tally(&self, saved: &Saved, (now_ms, is_read): (u64, bool), tallies: &mut Tallies) {
        let tally = &mut tallies[self.group];
        let was_away = now_ms >= self.away.start && saved.saved_ms < self.away.end;
        if was_away && saved.promised_from_ms + PROMISED_MS >= self.away.start {
            tally.backlog_pages += 1;
            tally.unread_backlog_pages += u64::from(!is_read);
            tally.backlog_read_ms = tally.backlog_read_ms.max(now_ms);
        } else if saved.saved_ms >= SETTLED_MS {
            let sleep_ms = u64::from(self.group == Group::Dozing) * DOZE.as_millis() as u64;
            let is_late = now_ms > saved.promised_from_ms + PROMISED_MS + sleep_ms;
            tally.late += u64::from(is_late);
            if is_read || is_late {
                tally.online.add(now_ms - saved.saved_ms, 1);
            }
        } else {
            tally
                .starting
                .add(now_ms - saved.saved_ms.max(self.started_ms), 1);
        }
    }
}
