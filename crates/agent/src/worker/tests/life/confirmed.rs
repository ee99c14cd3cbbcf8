//! Lives with merged alerts: every delivery has the text that she confirmed, and is on its reader's phone.

use serde_json::json;

use super::*;
use crate::{AlertDecision, AlertId, Change, Decisions, Person, State};

const PEOPLE: usize = 14;

/// What she believes. A backup takes all of it back.
#[derive(Clone, Default)]
struct Belief {
    /// Every name that the field has had. The last is today's.
    names: Vec<String>,
    codes: Vec<String>,
    phones: Vec<String>,
    ballots: BTreeMap<AlertId, Ballot>,
}

#[derive(Clone)]
struct Ballot {
    /// All that follows the code.
    words: String,
    /// For each person, the codes that she may be shown.
    codes: Vec<BTreeSet<String>>,
    /// The code that it has for each, and that its correction takes over.
    snapshot: Vec<String>,
    is_corrected: bool,
}

struct Office {
    bench: Bench,
    rng: StdRng,
    belief: Belief,
    backup: Option<(Vec<u8>, Belief)>,
    shown: BTreeSet<(AlertId, usize)>,
    serial: usize,
}

impl Office {
    fn new(seed: u64) -> Self {
        let belief = Belief {
            names: vec!["Code".into()],
            codes: vec![String::new(); PEOPLE],
            phones: (0..PEOPLE).map(|it| it.to_string()).collect(),
            ..Belief::default()
        };
        let mut office = Self {
            bench: Bench::new(PEOPLE),
            rng: StdRng::seed_from_u64(seed),
            belief,
            backup: None,
            shown: BTreeSet::new(),
            serial: 0,
        };
        office.import_codes(PEOPLE);
        office
    }

    fn fresh(&mut self, prefix: &str) -> String {
        self.serial += 1;
        format!("{prefix}{}", self.serial)
    }

    fn send(&mut self) {
        let send_in_ms = self.rng.random_bool(0.3).then_some(3_600_000);
        self.confirm(
            Draft {
                send_in_ms,
                ..to_all("")
            },
            None,
        );
    }

    /// Only what has been shown to all, so that every ballot is still to reach everyone.
    fn correct(&mut self) {
        let ballots = self.belief.ballots.iter().filter(|it| !it.1.is_corrected);
        let saved = ballots.filter(|it| self.bench.alert(*it.0).state == State::Saved);
        let Some((&id, ballot)) = saved.choose(&mut self.rng) else {
            return;
        };
        let new_values = self.rng.random_bool(0.3);
        let kept = Some(ballot.snapshot.clone()).filter(|_| !new_values);
        self.confirm(
            Draft {
                new_values,
                ..steps::correction(id, "")
            },
            kept,
        );
    }

    /// A colleague may import a list between her preview and her word.
    fn confirm(&mut self, mut draft: Draft, kept: Option<Vec<String>>) {
        let filler = (0..self.rng.random_range(0..3) * 50)
            .map(|_| format!(" {:x}", self.rng.random::<u64>()));
        let words = String::from_iter(filler) + &self.fresh(" vote ");
        let field = self.belief.names.iter().choose(&mut self.rng).unwrap();
        (draft.merge, draft.text) = (true, format!("{{{{{field}}}}}{words}"));
        draft.confirm = Some(self.bench.preview(draft.clone()).unwrap().plan);
        let (seen, corrects) = (self.belief.codes.clone(), draft.corrects);
        self.rng.random_bool(0.25).then(|| self.import());
        match self.bench.send(draft) {
            Ok(accepted) => {
                let snapshot = kept.unwrap_or(seen);
                let ballot = Ballot {
                    words,
                    codes: snapshot.iter().map(|it| [it.clone()].into()).collect(),
                    snapshot,
                    is_corrected: false,
                };
                self.belief.ballots.insert(accepted.alert, ballot);
                if let Some(original) = corrects.and_then(|it| self.belief.ballots.get_mut(&it)) {
                    original.is_corrected = true;
                }
            }
            Err(error) => assert!(kept.is_none() && seen != self.belief.codes, "{error}"),
        }
    }

    fn import(&mut self) {
        let count = self.rng.random_range(1..=PEOPLE);
        self.import_codes(count);
    }

    /// She is never asked. Now and then she says that alerts are to take the new codes.
    fn import_codes(&mut self, count: usize) {
        let (mut codes, mut changes) = (self.belief.codes.clone(), Vec::new());
        for person in (0..PEOPLE).sample(&mut self.rng, count) {
            codes[person] = self.fresh("code");
            let field = self.belief.names.last().unwrap().clone();
            changes.push(Change::Put(Person {
                fields: [(field, codes[person].clone())].into(),
                ..Person::with_id(person.to_string())
            }));
        }
        let take_new = self.rng.random_bool(0.3);
        for (person, (old, new)) in self.belief.codes.clone().iter().zip(&codes).enumerate() {
            for id in self.unsent_to(person).into_iter().filter(|_| take_new) {
                if self.belief.ballots[&id].snapshot[person] == *old {
                    self.take(id, person, new);
                }
            }
        }
        let answers = json!([{"take_new": take_new}]);
        self.bench.import(changes, answers).unwrap();
        self.belief.codes = codes;
    }

    fn unsent_to(&mut self, person: usize) -> Vec<AlertId> {
        let worker = self.bench.worker();
        let awaits = |id: &&AlertId| {
            let (_, alert) = worker.books.outbox.find(&worker.books.store, **id).unwrap();
            alert.is_open() && alert.unsaved().contains(person as u32)
        };
        self.belief.ballots.keys().filter(awaits).copied().collect()
    }

    fn take(&mut self, id: AlertId, person: usize, code: &str) {
        let ballot = self.belief.ballots.get_mut(&id).unwrap();
        ballot.codes[person].retain(|_| self.shown.contains(&(id, person)));
        ballot.codes[person].insert(code.into());
        ballot.snapshot[person] = code.into();
    }

    fn release(&mut self) {
        let person = self.rng.random_range(0..PEOPLE);
        if let Some(id) = self.unsent_to(person).into_iter().choose(&mut self.rng)
            && self
                .bench
                .try_release(id, &[&person.to_string()], None)
                .is_ok()
        {
            self.take(id, person, &self.belief.codes[person].clone());
        }
    }

    fn rename(&mut self) {
        let new = self.fresh("Field ");
        let answers = json!([{"field": self.belief.names.last(), "renamed_to": new}]);
        self.bench.import(Vec::new(), answers).unwrap();
        self.belief.names.push(new);
    }

    fn round(&mut self) {
        let rng = &mut self.rng;
        self.bench.round(|_| rng.random_bool(0.8));
        self.judge();
    }

    fn judge(&mut self) {
        for (label, phone) in &mut self.bench.phones {
            for Content { id, text, .. } in std::mem::take(&mut phone.inbox) {
                let person = self.belief.phones.iter().position(|it| it == label);
                let person = person.expect("a phone that was replaced got an alert");
                let ballot = &self.belief.ballots[&id];
                let (code, hers) = (
                    text.strip_suffix(&ballot.words).unwrap(),
                    &ballot.codes[person],
                );
                assert!(
                    hers.contains(code),
                    "she confirmed {hers:?}, and {label} shows {code}"
                );
                self.shown.insert((id, person));
            }
        }
    }

    fn time_passes(&mut self) {
        self.round();
        for &id in self.belief.ballots.keys() {
            (self.bench.alert(id).state == State::Scheduled).then(|| self.bench.bring_forward(id));
        }
        self.bench.work();
    }

    fn give_phone(&mut self) {
        let (person, label) = (self.rng.random_range(0..PEOPLE), self.fresh("phone "));
        self.bench.enrol(&person.to_string(), &label);
        self.belief.phones[person] = label;
    }

    fn crash(&mut self) {
        self.bench.restart();
    }

    fn back_up(&mut self) {
        self.backup = Some((self.bench.backup().unwrap(), self.belief.clone()));
    }

    fn restore(&mut self) {
        let Some((bytes, belief)) = self.backup.take() else {
            return;
        };
        (self.bench.worker, self.belief) = (None, belief);
        self.bench.dir = super::super::restore::restored(&bytes, None).unwrap();
        self.bench.restart();
        let decisions = Decisions {
            other_alerts: Some(AlertDecision::Send),
            ..Decisions::default()
        };
        self.bench.worker().confirm(decisions).unwrap();
    }
}

#[test]
fn in_any_life_each_delivery_has_the_text_that_she_confirmed() {
    let often: [fn(&mut Office); 3] = [Office::send, Office::import, Office::round];
    let seldom = [
        Office::correct,
        Office::correct,
        Office::release,
        Office::rename,
        Office::time_passes,
        Office::give_phone,
        Office::crash,
        Office::back_up,
        Office::restore,
    ];
    let acts = [&often.repeat(3)[..], &seldom].concat();
    for seed in seeds("0..12") {
        println!("seed {seed}");
        let mut office = Office::new(seed);
        for _ in 0..STEPS {
            acts.iter().choose(&mut office.rng).unwrap()(&mut office);
        }
        office.time_passes();
        office.bench.drain();
        office.judge();
        for &id in office.belief.ballots.keys() {
            assert!(
                (0..PEOPLE).all(|it| office.shown.contains(&(id, it))),
                "{id} missed someone"
            );
        }
        office.bench.void_all_pages();
        office.bench.drain();
        office.judge();
    }
}
