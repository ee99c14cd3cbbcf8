//! Every short order of a handover's events, and random long ones, judged by what the old device and the new one have sent.
//!
//! The alert is for a group. "0" is in it, "1" joins it after the review, and "2" never does.

use rand::RngExt;

use super::restore::restored;
use super::steps::*;
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertId, Decisions, State};

/// Between events. The alert falls due between two.
const STEP_MS: u64 = 600_000;
const STEPS: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Successor {
    Off,
    /// On, and yet to hear from a relay.
    Alone,
    Linked,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    /// The administrator lists the new device.
    Replace,
    /// The same, signed half a step before it is published.
    ReplaceLate,
    Turn(Successor),
    Edit,
    Correct,
    Renew,
    Cancel,
    /// A step passes, and with it any takeover or alert that is due.
    Wait,
}

const EVENTS: [Event; 10] = [
    Event::Replace,
    Event::ReplaceLate,
    Event::Turn(Successor::Off),
    Event::Turn(Successor::Alone),
    Event::Turn(Successor::Linked),
    Event::Edit,
    Event::Correct,
    Event::Renew,
    Event::Cancel,
    Event::Wait,
];

struct Handover {
    bench: Bench,
    device: Identity,
    /// What the relays have.
    directories: Directories,
    successor: Successor,
    /// The alert in the backup, and when the old device has it due.
    inherited: (AlertId, u64),
    /// Its newest version here, and that one's text.
    newest: (AlertId, String),
    /// When she first saw that she had taken over.
    first_receipt_ms: Option<u64>,
    is_renewed: bool,
    is_cancelled: bool,
    story: Vec<String>,
}

fn now() -> u64 {
    Clock::new().wall_ms()
}

impl Handover {
    /// The alert is due in so many steps and two thirds.
    fn new(due_steps: u64) -> Self {
        SKIPPED_MS.set(0);
        let mut bench = Bench::new(3);
        bench.put("0", "", &["North"]);
        let wait_ms = due_steps * STEP_MS + STEP_MS * 2 / 3;
        let id = bench.sent(later(to_group("North", "inherited"), wait_ms));
        let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
        (bench.worker, bench.dir) = (None, restored(&backup, Some(&device)).unwrap());
        bench.restart();
        let decisions = Decisions {
            send: vec![id],
            ..Decisions::default()
        };
        bench.worker().confirm(decisions).unwrap();
        bench.put("1", "", &["North"]);
        Self {
            directories: bench.worker().books.listing.directories.clone(),
            successor: Successor::Linked,
            inherited: (id, bench.alert(id).send_ms),
            newest: (id, "inherited".into()),
            first_receipt_ms: None,
            is_renewed: false,
            is_cancelled: false,
            story: vec![format!("due in {} min", wait_ms / 60_000)],
            bench,
            device,
        }
    }

    fn is_listed(&self, time_ms: u64) -> bool {
        let version = self.directories.at_time(time_ms);
        (version.organizer_with_key(&self.device.public_key())).is_some()
    }

    /// Returns whether it was possible, and was not refused.
    fn act(&mut self, event: Event) -> bool {
        let is_done = match event {
            Event::Replace | Event::ReplaceLate if self.is_listed(now()) => false,
            Event::Replace => self.replace(now()),
            Event::ReplaceLate => SKIPPED_MS.get() > 0 && self.replace(now() - STEP_MS / 2),
            Event::Turn(to) => self.turn(to),
            Event::Wait => {
                self.run();
                SKIPPED_MS.set(SKIPPED_MS.get() + STEP_MS);
                self.run();
                true
            }
            _ if self.successor == Successor::Off => false,
            Event::Edit => self.rewrite(true),
            Event::Correct => self.rewrite(false),
            Event::Renew => self.renew(),
            Event::Cancel => self.cancel(),
        };
        self.story.push(format!("{event:?}: {is_done}"));
        is_done
    }

    fn replace(&mut self, time_ms: u64) -> bool {
        let first = self.directories.latest();
        let mut next = first.successor(first.settings.round_at(time_ms));
        next.organizers[0].card = self.device.card();
        let next = next.sign(&self.bench.local.federation).unwrap();
        self.directories.add(next).unwrap()
    }

    fn turn(&mut self, to: Successor) -> bool {
        if to == Successor::Off {
            self.bench.worker = None;
        } else if self.successor == Successor::Off {
            self.bench.restart();
        }
        std::mem::replace(&mut self.successor, to) != to
    }

    fn run(&mut self) {
        if self.successor == Successor::Linked {
            let known = self
                .bench
                .worker()
                .books
                .listing
                .directories
                .clone()
                .latest()
                .version;
            for next in self.directories.iter().skip(known as usize) {
                self.bench.worker().hear(Notice::Directory(next.clone()));
            }
            if self.is_listed(now()) {
                self.first_receipt_ms.get_or_insert(now());
            }
            let in_force = self.directories.at_time(now()).clone();
            self.bench.round = (self.bench.round).max(in_force.settings.round_at(now()));
            self.bench.local.directory = in_force;
            (0..4).for_each(|_| self.bench.round(|_| true));
        } else if self.successor == Successor::Alone {
            self.bench.work();
        }
    }

    fn rewrite(&mut self, is_edit: bool) -> bool {
        let (id, text) = (self.newest.0, format!("text {}", self.story.len()));
        let submission = match is_edit {
            true => Submission::edit(id, to_group("North", &text)),
            false => correction(id, &text).into(),
        };
        let outcome = self.bench.worker().accept(vec![submission]).remove(0);
        if let Ok(accepted) = &outcome {
            (self.newest, self.is_cancelled) = ((accepted.alert, text), false);
        }
        outcome.is_ok()
    }

    fn renew(&mut self) -> bool {
        let is_renewed = self.bench.worker().renew(self.newest.0).is_ok();
        self.is_renewed |= is_renewed;
        is_renewed
    }

    fn cancel(&mut self) -> bool {
        let state = self.bench.worker().cancel(self.newest.0).unwrap().state;
        std::mem::replace(&mut self.is_cancelled, state == State::Cancelled) != self.is_cancelled
    }

    #[track_caller]
    fn require(&self, holds: bool, breach: &str) {
        assert!(holds, "{breach}:\n{}", self.story.join("\n"));
    }

    /// She takes over first, if she has yet to.
    fn judge(&mut self) {
        for event in [Event::Replace, Event::Turn(Successor::Linked), Event::Wait] {
            self.act(event);
        }
        let (id, due_ms) = self.inherited;
        let may_have_gone = Some(due_ms) < self.first_receipt_ms;
        let inbox = self.bench.phones["0"].inbox.clone();
        for it in &inbox {
            let is_known = it.id == id && self.is_renewed || it.corrects == Some(id);
            self.require(
                !may_have_gone || is_known,
                "it went again, unasked or unmarked",
            );
        }
        // Phones drop a repeat that has the same id.
        let plain = inbox.iter().filter(|it| it.corrects.is_none());
        let plain = HashSet::<_>::from_iter(plain.map(|it| it.id));
        self.require(plain.len() <= 1, "it went twice");

        let is_untouched = self.newest.0 == id && !self.is_renewed && !self.is_cancelled;
        let waits = self.bench.alert(self.newest.0).slowed;
        self.require(waits == (may_have_gone && is_untouched), "it waits wrongly");
        for person in ["0", "1"] {
            let has_it = self.bench.texts(person).last() == Some(&&*self.newest.1);
            self.require(has_it || waits || self.is_cancelled, "it was lost");
        }

        for event in [Event::Cancel, Event::Correct, Event::Wait] {
            self.act(event);
        }
        let is_held = may_have_gone || !inbox.is_empty();
        for (person, is_owed) in [("0", is_held), ("1", is_held), ("2", false)] {
            let last = self.bench.phones[person].inbox.last();
            let is_corrected =
                last.is_some_and(|it| it.id == self.newest.0 && it.corrects.is_some());
            self.require(is_corrected || !is_owed, "a wrong text cannot be corrected");
            self.require(
                is_owed || last.is_none(),
                "someone who had nothing was corrected",
            );
        }
    }
}

/// Judges `order`, and every way to go on from it. An event that did nothing leads to no new order.
fn judge_all(order: &[Event], more: usize) -> usize {
    let mut handover = Handover::new(0);
    handover.run();
    let is_new = order.iter().all(|it| {
        let is_done = handover.act(*it);
        handover.run();
        is_done
    });
    handover.judge();
    drop(handover);
    let next = EVENTS.iter().filter(|_| is_new && more > 0);
    let longer = next.map(|it| judge_all(&[order, &[*it]].concat(), more - 1));
    1 + longer.sum::<usize>()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn in_every_short_order_of_a_handover_an_alert_goes_once_and_can_be_corrected() {
    let length = std::env::var("LANTERN_ORDER_LENGTH").map_or(4, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for first in EVENTS {
            scope.spawn(move || println!("{first:?}: {} orders", judge_all(&[first], length - 1)));
        }
    });
}

#[test]
fn so_it_does_in_long_random_orders() {
    for seed in super::life::seeds("0..100") {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut handover = Handover::new(rng.random_range(0..STEPS));
        handover.story.push(format!("seed {seed}"));
        handover.run();
        for _ in 0..STEPS {
            for _ in 0..4 {
                match EVENTS[rng.random_range(0..EVENTS.len())] {
                    Event::Replace | Event::ReplaceLate if rng.random_bool(0.6) => {}
                    Event::Wait => handover.run(),
                    // It leaves little to judge.
                    Event::Cancel if rng.random_bool(0.5) => {}
                    event => _ = handover.act(event),
                }
            }
            handover.act(Event::Wait);
        }
        handover.judge();
    }
}
