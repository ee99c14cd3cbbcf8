//! Thousands of live phones on one thread: the product's reader and keeper, on real TLS sockets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use lantern_phone::{Choice, EventLoop, Member, Pool, SimulatedPhone, Sockets};
use lantern_protocol::{Directories, PageNumber};

use super::handset::Handset;
use super::watcher::Watcher;
use crate::replay::cues::unix_ms;

/// Phones that come online together dial a few at a time, or their handshakes would keep the thread
/// from the pages of the others.
const STARTS_AT_ONCE: usize = 16;
/// A city's phones were not all switched on in one second, so the first starts are this far apart,
/// within this time. Later returns are all at once.
const FIRST_START_GAP_MS: u64 = 5;
const FIRST_STARTS_MS: u64 = 10_000;
/// An idle thread looks at its sockets this often. If it waited on them, a relay on the same machine would pay for waking it.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A relay shares its uplink by network. These ends of 127.0.x.y are free.
const NETWORKS: Range<u16> = 0x1000..0xffff;

/// What all crowds of a process share.
pub struct Orders {
    pub directories: Directories,
    pub pool: Pool,
    /// Raised after handsets have been set online or offline.
    pub changes: AtomicU64,
    pub stop: AtomicBool,
}

pub struct Seat<'a> {
    pub handset: &'a Handset,
    pub watcher: Option<&'a Watcher>,
    pub member: Member,
}

struct Seated<'a> {
    handset: &'a Handset,
    watcher: Option<&'a Watcher>,
    phone: SimulatedPhone,
    wake_ms: u64,
    /// Its earliest entry among the timers, which may be sooner.
    timer_ms: u64,
}

struct Crowd<'a> {
    events: EventLoop,
    phones: Vec<Seated<'a>>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    began: (Instant, u64),
}

/// Returns once the orders say stop.
pub fn run(seats: Vec<Seat<'_>>, orders: &Orders) -> io::Result<()> {
    let began = (Instant::now(), unix_ms());
    let phones = seats.into_iter().map(|seat| {
        let (directories, pool) = (orders.directories.clone(), orders.pool.clone());
        let mut phone = SimulatedPhone::new(
            directories,
            seat.member,
            Some(PageNumber(seat.handset.first_page)),
            pool,
            began.1,
        );
        if matches!(
            seat.handset.choice,
            Choice::WholeReads | Choice::EncryptedReads
        ) {
            (phone.agree(seat.handset.choice)).unwrap_or_else(|error| seat.handset.alarm(error));
        }
        Seated {
            handset: seat.handset,
            watcher: seat.watcher,
            phone,
            wake_ms: u64::MAX,
            timer_ms: u64::MAX,
        }
    });
    let mut crowd = Crowd {
        events: EventLoop::new()?,
        phones: phones.collect(),
        timers: BinaryHeap::new(),
        began,
    };
    let (mut changes, mut starting) = (None, VecDeque::new());
    while !orders.stop.load(SeqCst) {
        let now = orders.changes.load(SeqCst);
        if changes.replace(now) != Some(now) {
            starting = crowd.follow_orders();
        }
        let switched_on = crowd.switched_on();
        let count = (starting.partition_point(|index| *index < switched_on)).min(STARTS_AT_ONCE);
        starting.drain(..count).for_each(|index| crowd.start(index));
        if crowd.poll()? + count == 0 {
            std::thread::sleep(LOOK_EVERY);
        }
    }
    Ok(())
}

impl Crowd<'_> {
    fn now_ms(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_millis() as u64
    }

    fn switched_on(&self) -> usize {
        let (all, since_ms) = (self.phones.len() as u64, self.now_ms() - self.began.1);
        (since_ms / FIRST_START_GAP_MS).max(all * since_ms / FIRST_STARTS_MS) as usize
    }

    /// Returns those that are to come online.
    fn follow_orders(&mut self) -> VecDeque<usize> {
        let leaving = (self.phones.iter_mut()).filter(|it| !it.handset.is_online());
        leaving.for_each(|it| it.phone.go_offline());
        let starts = |it: &Seated<'_>| it.handset.is_online() && !it.phone.is_online();
        (0..self.phones.len())
            .filter(|index| starts(&self.phones[*index]))
            .collect()
    }

    fn start(&mut self, index: usize) {
        let (now_ms, seated) = (self.now_ms(), &mut self.phones[index]);
        let [high, low] = rand::random_range(NETWORKS).to_be_bytes();
        let source = Ipv4Addr::new(127, 0, high, low);
        let sockets = Sockets::new(&self.events, index, &seated.handset.control);
        let sockets = Box::new(sockets.with_loopback_source(source));
        (seated.phone).go_online(seated.handset.reads, sockets, rand::random(), now_ms);
        self.step(index);
    }

    /// Steps the phones that have news, and then those whose time has come. Returns how many had news.
    fn poll(&mut self) -> io::Result<usize> {
        let mut news = self.events.wait(Duration::ZERO)?;
        news.sort_unstable();
        news.dedup();
        for &index in &news {
            self.step(index);
        }
        let now_ms = self.now_ms();
        while let Some(&Reverse((at_ms, index))) = self.timers.peek().filter(|it| it.0.0 <= now_ms)
        {
            self.timers.pop();
            let seated = &mut self.phones[index];
            if seated.timer_ms == at_ms {
                seated.timer_ms = u64::MAX;
                match seated.wake_ms <= now_ms {
                    true => self.step(index),
                    false => self.set_timer(index),
                }
            }
        }
        Ok(news.len())
    }

    fn step(&mut self, index: usize) {
        let (now_ms, mut events) = (self.now_ms(), Vec::new());
        let seated = &mut self.phones[index];
        match seated.phone.step(now_ms, &mut events) {
            Ok(wake_ms) => seated.wake_ms = wake_ms,
            Err(error) => {
                seated.handset.alarm(error);
                seated.phone.go_offline();
            }
        }
        for event in &events {
            if let Some(Err(error)) = seated.watcher.map(|watcher| watcher.note(event)) {
                seated.handset.alarm(error);
            }
            seated.handset.note(event);
        }
        self.set_timer(index);
    }

    fn set_timer(&mut self, index: usize) {
        let seated = &mut self.phones[index];
        if seated.wake_ms < seated.timer_ms {
            seated.timer_ms = seated.wake_ms;
            self.timers.push(Reverse((seated.wake_ms, index)));
        }
    }
}
