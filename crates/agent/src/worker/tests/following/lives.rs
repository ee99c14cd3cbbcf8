//! Seeded lives of a follower that crashes, is away, and is restored, judged by what phones got.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::*;
use crate::AlertDecision;

const ALERTS: u64 = 4;
const PEOPLE: usize = 3;

struct Life {
    bench: Bench,
    rng: StdRng,
    /// All that the desk has sent.
    written: Vec<Heard>,
    backups: Vec<Vec<u8>>,
    was_restored: bool,
}

impl Life {
    /// The next version of some alert. The last alert has always expired.
    fn write(&mut self) -> Heard {
        let alert = self.rng.random_range(0..=ALERTS);
        let version = self.versions(alert).count() as u16;
        self.written.push(Heard {
            expires_ms: (alert == ALERTS).then(|| now_ms() - 1),
            ..self.bench.written(alert, version)
        });
        self.written.last().unwrap().clone()
    }

    fn versions(&self, alert: u64) -> impl Iterator<Item = &Heard> {
        (self.written.iter()).filter(move |it| it.id.stem() == alert + 1)
    }

    /// A phone reads again from its last checkpoint, and a backlog's newest pages first.
    fn read_again(&mut self) {
        let mut all = self.written.clone();
        all.shuffle(&mut self.rng);
        self.bench.worker().follower.is_current = self.rng.random_bool(0.3).then_some(true);
        self.bench.round(|_| true);
        all.into_iter().for_each(|it| self.bench.read(it));
        self.bench.catch_up();
    }

    fn crash(&mut self) {
        self.bench.restart();
        for _while_away in 0..self.rng.random_range(0..3) {
            self.write();
        }
        self.read_again();
    }

    fn approve_all(&mut self) {
        for it in self.bench.following().waiting {
            (self.bench.decide(it.alert.stem() - 1, it.alert.tag(), true)).unwrap();
        }
    }

    fn step(&mut self, restores: bool) {
        match self.rng.random_range(0..10) {
            0..3 => {
                let heard = self.write();
                self.bench.read(heard);
            }
            // After the outbox has its copy, and before the ledger knows.
            3 => {
                let (heard, it) = (self.write(), self.bench.worker());
                it.follower.handle_alert(heard);
                following::settle(&mut it.dispatch, &mut it.books, &mut it.follower).unwrap();
                self.crash();
            }
            // Phones have the page, and the agent no receipt.
            4 => {
                let pages = self.bench.offer(|_| true);
                self.bench.publish(pages);
                self.crash();
            }
            5 => self.backups.push(self.bench.backup().unwrap()),
            6 if restores => {
                let backup = &self.backups[self.rng.random_range(0..self.backups.len())];
                restore(&mut self.bench, backup, None);
                let decisions = Decisions {
                    other_alerts: Some(AlertDecision::Send),
                    ..Decisions::default()
                };
                self.bench.worker().confirm(decisions).unwrap();
                self.was_restored = true;
                self.read_again();
            }
            7 => self.approve_all(),
            _ => {
                let rng = &mut self.rng;
                self.bench.round(|_| rng.random_bool(0.7));
            }
        }
    }

    fn judge(&mut self) {
        for (id, language) in [("0", "en"), ("1", "es"), ("2", "en")] {
            let last_word = |alert| {
                let version = self.versions(alert).count().checked_sub(1)?;
                Some(format!("{language} {alert}.{version}"))
            };
            let mut standing = self.bench.unmarked(id);
            standing.sort();
            assert_eq!(standing, Vec::from_iter((0..ALERTS).filter_map(last_word)));
            // A phone drops what has an id, a wording and a last byte of its revision that it knows. Only a
            // restore raises the rest of a correction's revision.
            let mut ids = BTreeMap::new();
            for it in &self.bench.phones[id].inbox {
                let is_raised = self.was_restored && it.id.tag() != 0;
                let revision = it.revision.map(|it| if is_raised { it & 0xff } else { it });
                let named = (it.id, it.kind, it.urgent, revision);
                assert_eq!(*ids.entry(&it.text).or_insert(named), named, "{}", it.text);
                assert!(it.text.starts_with(language) && it.expires_ms.is_none());
            }
        }
        let copies = self.bench.copies();
        let texts = HashSet::<_>::from_iter(copies.iter().map(|it| &it.text));
        assert_eq!(texts.len(), copies.len(), "the outbox has a version twice");
    }
}

/// Returns whether it had a restore.
fn live(seed: u64) -> bool {
    println!("seed {seed}");
    let rule = Rule {
        approve: seed.is_multiple_of(3),
        per_hour: 2,
        ..Rule::default()
    };
    let mut bench = bench(PEOPLE, rule);
    let mut life = Life {
        backups: vec![bench.backup().unwrap()],
        bench,
        rng: StdRng::seed_from_u64(seed),
        written: Vec::new(),
        was_restored: false,
    };
    (0..30).for_each(|_| life.step(seed % 2 == 1));
    life.approve_all();
    life.bench.drain();
    life.judge();
    life.was_restored
}

#[test]
fn each_version_has_one_id_and_the_last_stands_through_crashes_and_restores() {
    assert!((0..6).filter(|seed| live(*seed)).count() > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_it_is_in_many_lives() {
    assert!((6..30).filter(|seed| live(*seed)).count() > 6);
}
