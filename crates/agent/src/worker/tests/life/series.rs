//! Random lives of one alert and its corrections, judged by what stands on each phone in the end.

use super::*;
use crate::{AlertId, Person, State};

const PEOPLE: usize = 240;
const HALVES: [&str; 2] = ["North", "South"];

struct Version {
    id: AlertId,
    /// The version that named the audience which this one is for, and the half that it named, if any.
    line: (usize, Option<usize>),
    /// Those who had a wrong text when it was written, and have kept their phones since.
    owed: Humans,
    is_erased: bool,
}

struct Series {
    bench: Bench,
    rng: StdRng,
    versions: Vec<Version>,
    under_way: Option<Vec<Vec<u8>>>,
    /// What each phone showed before it was enrolled again.
    earlier: BTreeMap<Human, Vec<Content>>,
    story: Vec<String>,
}

impl Series {
    fn play(seed: u64) -> Self {
        let mut life = Self {
            bench: Bench::new(PEOPLE),
            rng: StdRng::seed_from_u64(seed),
            versions: Vec::new(),
            under_way: None,
            earlier: BTreeMap::new(),
            story: Vec::new(),
        };
        let person = |human: Human| Person {
            groups: [HALVES[human % 2].into()].into(),
            ..Person::with_id(human.to_string())
        };
        let people = (0..PEOPLE).map(person).collect();
        life.bench.worker().upsert(people).unwrap();
        if seed.is_multiple_of(3) {
            life.bench.options.key_delay = Some(Duration::ZERO);
            life.bench.restart();
            life.bench.settle_keys();
        }
        life.write(None);
        for _ in 0..30 {
            let version = life.rng.random_range(0..life.versions.len());
            match life.rng.random_range(0..16) {
                0..4 => life.offer(),
                4 => life.publish(),
                5..9 => life.write(Some(version)),
                9..11 => life.cancel(life.versions.len() - 1),
                11 => life.cancel(version),
                12 => life.time_passes(version),
                13 => life.enrol_again(),
                14 => life.erase(version),
                _ => {
                    life.story.push("crash".into());
                    life.bench.restart();
                }
            }
            life.judge_statuses();
        }
        for version in (0..life.versions.len()).rev() {
            life.time_passes(version);
        }
        for _ in 0..3 {
            life.publish();
            life.bench.worker().settle_doubts().unwrap();
            life.bench.drain();
        }
        life
    }

    fn inbox(&self, human: Human) -> impl Iterator<Item = (usize, &Content)> {
        let earlier = self.earlier.get(&human).into_iter().flatten();
        let all = earlier.chain(&self.bench.phones[&human.to_string()].inbox);
        all.map(|it| (it.text.parse().unwrap(), it))
    }

    fn state(&mut self, version: usize) -> Option<State> {
        let Version { id, is_erased, .. } = self.versions[version];
        (!is_erased).then(|| self.bench.alert(id).state)
    }

    fn offer(&mut self) {
        self.publish();
        let mut coins = StdRng::seed_from_u64(self.rng.random());
        self.under_way = Some(self.bench.offer(|_| coins.random_bool(0.8)));
        self.story.push("offers".into());
    }

    fn publish(&mut self) {
        if let Some(pages) = self.under_way.take() {
            let receipts = self.bench.publish(pages);
            self.bench.receive(receipts);
            self.story.push("pages".into());
        }
    }

    /// The first version, or a correction of any: for one half, or for whoever may have it.
    fn write(&mut self, of: Option<usize>) {
        let number = self.versions.len();
        let half = (self.rng.random_bool(0.3)).then(|| self.rng.random_range(0..2));
        let (text, is_later) = (number.to_string(), self.rng.random_bool(0.3));
        let mut draft = of.map_or(to_all(&text), |it| correction(self.versions[it].id, &text));
        draft.to = half.map_or(draft.to, |it| Audience::Group(HALVES[it].into()));
        draft.send_in_ms = is_later.then_some(3_600_000);
        let followed = of.filter(|_| half.is_none());
        let line = followed.map_or((number, half), |it| self.versions[it].line);
        let is_owed = |human: &Human| {
            let mut hers = self.inbox(*human).map(|it| self.versions[it.0].line);
            match line.1.is_none_or(|half| human % 2 == half) {
                // Whoever was cut off may have been dropped from that audience.
                true if self.earlier.contains_key(human) => hers.any(|it| it == line),
                is_meant => is_meant && hers.next().is_some(),
            }
        };
        let owed = Humans::from_iter((0..PEOPLE).filter(is_owed));
        let outcome = self.bench.send(draft).map_err(|it| it.to_string());
        let event =
            format!("{number} corrects {of:?} for {half:?}, later: {is_later}: {outcome:?}");
        self.story.push(event);
        match outcome {
            Ok(accepted) => self.versions.push(Version {
                id: accepted.alert,
                line,
                owed,
                is_erased: false,
            }),
            Err(it) => self.require(
                owed.is_empty() || !it.contains("needs no correction"),
                "a needed correction was refused",
            ),
        }
    }

    fn cancel(&mut self, version: usize) {
        if self.state(version).is_some_and(State::is_open) {
            self.story.push(format!("{version} is cancelled"));
            let id = self.versions[version].id;
            self.bench.worker().cancel(id).unwrap();
        }
    }

    fn time_passes(&mut self, version: usize) {
        if self.state(version) == Some(State::Scheduled) {
            self.offer();
            self.publish();
            self.story.push(format!("{version} is due"));
            self.bench.bring_forward(self.versions[version].id);
            self.bench.work();
        }
    }

    fn erase(&mut self, version: usize) {
        if self.state(version).is_some_and(|it| !it.is_open()) {
            self.judge_reach(version);
            self.story.push(format!("{version} is erased"));
            let id = self.versions[version].id;
            self.bench.worker().erase(&[id]).unwrap();
            self.versions[version].is_erased = true;
        }
    }

    /// Phones are lost, cut off, found and enrolled again.
    fn enrol_again(&mut self) {
        let humans = (0..PEOPLE).sample(&mut self.rng, 20);
        self.story.push(format!("{humans:?} are cut off"));
        let ids = Vec::from_iter(humans.iter().map(Human::to_string));
        self.bench.worker().cut_off(ids.clone(), None).unwrap();
        self.publish();
        for (human, id) in humans.into_iter().zip(ids) {
            let shown = self.bench.phones.remove(&id).unwrap().inbox;
            self.earlier.entry(human).or_default().extend(shown);
            let enrolment = self.bench.pair(id);
            self.bench.worker().enrol(vec![enrolment]).unwrap();
            (self.versions.iter_mut()).for_each(|it| _ = it.owed.remove(&human));
        }
    }

    #[track_caller]
    fn require(&self, holds: bool, breach: &str) {
        assert!(holds, "{breach}:\n{}", self.story.join("\n"));
    }

    /// A newer version that was given up may have been offered to her in this one's place.
    fn judge_reach(&mut self, version: usize) {
        let mut states = Vec::from_iter((version..self.versions.len()).map(|it| self.state(it)));
        let is_saved = states.remove(0) == Some(State::Saved);
        if is_saved && states.iter().all(|it| *it == Some(State::Saved)) {
            let has_it = |human: &Human| self.inbox(*human).any(|it| it.0 >= version);
            let missed = self.versions[version].owed.iter().find(|it| !has_it(it));
            let breach = format!("{missed:?} has a wrong text, and never got {version}");
            self.require(missed.is_none(), &breach);
        }
    }

    /// No status may say that a version is corrected unless a phone has what corrects it.
    fn judge_statuses(&mut self) {
        for version in 0..self.versions.len() {
            let id = self.versions[version].id;
            let by = self
                .state(version)
                .and_then(|_| self.bench.alert(id).corrected_by);
            let is_shown = |by| (0..PEOPLE).any(|human| self.inbox(human).any(|it| it.1.id == by));
            self.require(
                by.is_none_or(is_shown),
                &format!("no phone has {version}'s correction"),
            );
        }
    }

    fn judge(&mut self) {
        self.judge_statuses();
        (0..self.versions.len()).for_each(|it| self.judge_reach(it));
        for human in 0..PEOPLE {
            let Some((newest, last)) = self.inbox(human).max_by_key(|it| it.0) else {
                continue;
            };
            for (version, content) in self.inbox(human) {
                let is_marked = is_marked_by(content, last);
                let breach = format!("{human}'s phone does not mark {version} by {newest}");
                self.require(version == newest || is_marked, &breach);
                let is_meant = self.versions[version]
                    .line
                    .1
                    .is_none_or(|it| human % 2 == it);
                self.require(is_meant, &format!("{version} was not for {human}"));
            }
        }
    }
}

#[test]
fn in_any_life_of_a_series_whoever_has_a_wrong_text_gets_the_last_word() {
    for seed in seeds("0..24") {
        println!("seed {seed}");
        Series::play(seed).judge();
    }
}

#[test]
fn an_audience_that_replaces_a_scheduled_corrections_holds_for_later_ones() {
    Series::play(2004).judge();
}
