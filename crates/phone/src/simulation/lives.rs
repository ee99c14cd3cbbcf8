//! Random lives of a shared phone, against a model of its organizer's roster.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone lives` plays those lives. Everyone has one name.

use std::collections::BTreeMap;

use lantern_notification::{Content, Notice, Serial};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::people::{Household, SOMEONE_ELSE, alert, correction, notice, same_as};
use super::restores::{mark, miss_a_page};
use super::world::{BEGINS_MS, World};
use super::{at, seeds};
use crate::store::Store;
use crate::{EnrolmentState, EnrolmentStatus, Error, Event};

const HUMANS: usize = 3;
const STEPS: u64 = 40;

/// One entry of the roster.
#[derive(Clone)]
struct Listed {
    id: u8,
    /// The enrolment on this phone that her alerts go to.
    pair: Option<u32>,
    changed_ms: u64,
}

struct Life {
    phone: Household,
    rng: StdRng,
    roster: Vec<Listed>,
    backup: Vec<Listed>,
    restored_ms: u64,
    last_id: u8,
    /// The human and the id of each enrolment.
    owners: BTreeMap<u32, (usize, u8)>,
    /// The last thing that the organizer said of each id: which enrolment serves it, and its name.
    last_word: BTreeMap<u8, Option<(u32, String)>>,
    sent: Vec<(u32, Content)>,
    unread: Vec<(u32, Content)>,
    /// The alert and the id of each that went.
    alerts: Vec<(u64, u8)>,
}

impl Life {
    fn send(&mut self, enrolment: u32, content: Content) {
        self.sent.push((enrolment, content.clone()));
        self.unread.push((enrolment, content));
    }

    fn tell(&mut self, human: usize, what: Notice) {
        let listed = &mut self.roster[human];
        let Some(pair) = listed.pair else {
            return;
        };
        // The agent's clock stands still, so only the count of restores can outrank what they forgot.
        listed.changed_ms += 1;
        let serial = Serial {
            restored_ms: self.restored_ms,
            changed_ms: listed.changed_ms,
        };
        let (id, stays) = (listed.id, what == Notice::Enrolled);
        let name = ["", "Ana", "Ana Obi"][usize::from(stays) * self.rng.random_range(1..3)];
        listed.pair = listed.pair.filter(|_| stays);
        self.last_word
            .insert(id, stays.then(|| (pair, name.into())));
        self.send(pair, notice(id, what, serial, name));
    }

    /// She answers truly, and only if she is asked.
    fn enrol(&mut self, human: usize) {
        let id = self.roster[human].id;
        let printed = self.rng.random_bool(0.8).then_some(id);
        let hers = self.owners.iter().filter(|it| it.1.0 == human);
        let who = hers
            .choose(&mut self.rng)
            .map_or(SOMEONE_ELSE, |it| same_as(*it.0));
        let number = match self.phone.join(printed, None) {
            Err(Error::WhoIsIt) => self.phone.join(printed, who),
            unasked => unasked,
        };
        let number = number.unwrap();
        self.owners.insert(number, (human, id));
        self.tell(human, Notice::Renewed);
        self.roster[human].pair = Some(number);
        self.tell(human, Notice::Enrolled);
    }

    fn step(&mut self, step: u64) {
        let human = self.rng.random_range(0..HUMANS);
        let Listed { id, pair, .. } = self.roster[human];
        match (self.rng.random_range(0..14), pair) {
            (0..3, _) => self.enrol(human),
            (3, _) => self.tell(human, Notice::Enrolled),
            (4, _) => self.tell(human, Notice::Removed),
            (5, _) => self.tell(human, Notice::Replaced),
            (6, _) => {
                self.tell(human, Notice::Removed);
                self.last_id += 1;
                (self.roster[human].id, self.roster[human].changed_ms) = (self.last_id, 0);
            }
            (7, _) => self.backup = self.roster.clone(),
            (8, _) => self.restore(),
            (9 | 10, Some(pair)) => {
                // A repair sends an old one again.
                let old = self.alerts.iter().choose(&mut self.rng).map(|it| it.0);
                let number = old.filter(|_| step.is_multiple_of(2)).unwrap_or(100 + step);
                self.alerts.push((number, id));
                self.send(pair, alert(number, "Text"));
            }
            (11, _) => self
                .unread
                .extend(self.sent.iter().cloned().sample(&mut self.rng, 2)),
            (12, _) => self.restart(),
            _ => self.read(3),
        }
    }

    /// It is dated after every alert, so that only notices show who has outlasted it.
    fn restore(&mut self) {
        self.roster = self.backup.clone();
        self.restored_ms = self.restored_ms.max(BEGINS_MS + 1000) + 1;
        (0..HUMANS).for_each(|human| self.tell(human, Notice::Enrolled));
    }

    fn restart(&mut self) {
        let folder = tempfile::tempdir().unwrap();
        Store::create(folder.path(), &self.phone.state).unwrap();
        let stored = Store::open(folder.path()).unwrap().1;
        assert_eq!(stored.member.people, self.phone.state.member.people);
        self.phone.state.member = stored.member;
    }

    fn read(&mut self, most: usize) {
        self.unread.shuffle(&mut self.rng);
        for (enrolment, content) in self
            .unread
            .split_off(self.unread.len().saturating_sub(most))
        {
            self.phone.read(enrolment, content);
        }
    }

    fn judge_standings(&mut self) {
        let restored_ms = |number: u32| {
            let hers = self.sent.iter().filter(|it| it.0 == number);
            hers.filter_map(|it| Some(it.1.standing?.serial.restored_ms))
                .max()
        };
        let newest_ms = self.owners.keys().filter_map(|it| restored_ms(*it)).max();
        let may_be_forgotten = |number: u32| restored_ms(number) < newest_ms;
        let serving = |id| {
            self.last_word[id]
                .as_ref()
                .filter(|it| !may_be_forgotten(it.0))
        };
        let is_reached = |human| {
            self.owners
                .values()
                .any(|it| it.0 == human && serving(&it.1).is_some())
        };
        let warnings = self.phone.warnings();
        let all = self.phone.status().enrolments;
        for it in &all {
            let (human, id) = &self.owners[&it.number];
            let name = serving(id)
                .filter(|(pair, _)| *pair == it.number)
                .map(|it| it.1.clone());
            assert_eq!(
                it.state == EnrolmentState::Enrolled,
                name.is_some(),
                "{it:?}"
            );
            assert!(name.is_none() || name == it.person, "{it:?}");
            if newest_ms == Some(self.restored_ms) {
                let is_served = self.roster[*human].pair == Some(it.number);
                assert_eq!(name.is_some(), is_served, "{it:?}");
            }
            // The warning of one that is in doubt stands for those that it replaced.
            let is_hers = |it: &&EnrolmentStatus| self.owners[&it.number].0 == *human;
            let doubted = (all.iter().filter(is_hers)).find(|it| {
                matches!(
                    it.state,
                    EnrolmentState::Unconfirmed | EnrolmentState::Unknown
                )
            });
            let warned = doubted.unwrap_or(it).number;
            assert_eq!(warnings.contains(&warned), !is_reached(*human), "{it:?}");
        }
        for (enrolment, content) in self.sent.clone() {
            let events = self.phone.read(enrolment, content);
            assert!(events.is_empty(), "{events:?}");
        }
    }

    /// Each human has each of her alerts once, and a correction for her marks only her own copy.
    fn judge_inbox(&mut self) {
        let human_of = |id| self.owners.values().find(|it| it.1 == id).unwrap().0;
        let mut owed = Vec::from_iter(
            self.alerts
                .iter()
                .map(|(number, id)| (*number, human_of(*id))),
        );
        owed.sort();
        owed.dedup();
        let held = |life: &Self, only_marked: bool| {
            let entries = life.phone.state.entries(at(BEGINS_MS)).into_iter();
            let entries = entries.filter(|it| !only_marked || it.corrected_by.is_some());
            let mut held = Vec::from_iter(
                entries.map(|it| (it.alert.id.0, life.owners[&it.alert.enrolment].0)),
            );
            held.sort();
            held
        };
        assert_eq!(held(self, false), owed);
        if let Some(&(number, human)) = owed.first() {
            let (&latest, _) = self.owners.iter().rfind(|it| it.1.0 == human).unwrap();
            let events = self.phone.read(latest, correction(999, number));
            assert!(matches!(&events[..], [Event::Shown(it)] if !it.lacks_original));
            assert_eq!(held(self, true), [(number, human)]);
        }
    }
}

#[test]
fn in_any_life_the_phone_says_what_the_organizer_last_said_of_each_person() {
    live(Household::new);
}

#[test]
fn so_does_a_subscriber() {
    live(|| Household::of(World::light(1, &[3, 2], |_| {})));
}

#[test]
fn so_does_a_phone_that_missed_the_mark_of_a_restore() {
    live(|| {
        let mut phone = Household::new();
        phone.state.record.pruned_pages = 1;
        phone
    });
}

fn live(household: fn() -> Household) {
    for seed in seeds(40) {
        println!("seed {seed}");
        let listed = |id| Listed {
            id,
            pair: None,
            changed_ms: 0,
        };
        let roster = Vec::from_iter((0..HUMANS as u8).map(listed));
        let mut life = Life {
            phone: household(),
            rng: StdRng::seed_from_u64(seed),
            backup: roster.clone(),
            roster,
            restored_ms: 0,
            last_id: HUMANS as u8,
            owners: BTreeMap::new(),
            last_word: BTreeMap::new(),
            sent: Vec::new(),
            unread: Vec::new(),
            alerts: Vec::new(),
        };
        life.enrol(0);
        (0..STEPS).for_each(|step| life.step(step));
        life.read(usize::MAX);
        let standings = life.sent.iter().filter_map(|it| it.1.standing);
        let newest_ms = standings.map(|it| it.serial.restored_ms).max();
        if life.phone.state.record.pruned_pages == 0 {
            mark(&mut life.phone, newest_ms.unwrap());
        } else {
            miss_a_page(&mut life.phone);
        }
        life.judge_standings();
        life.judge_inbox();
    }
}
