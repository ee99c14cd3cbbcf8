//! Random lives of an organizer and a colleague, against a [model](model) of who may see which text.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-agent --lib life` plays those lives. A failure gives its
//! seed and its story. A seed fixes the choices, but not the agent's own keys and salts.

mod alerts;
mod audiences;
#[cfg(feature = "slow")]
mod confirmed;
mod layouts;
mod mishaps;
mod model;
mod notices;
mod people;
mod repairs;
mod series;

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::steps::*;
use super::*;
use model::{Aim, Facts, Human, Humans, Model, Phase};

const STEPS: usize = 70;
const GROUPS: [&str; 3] = ["North", "South", "Stewards"];

struct Life {
    bench: Bench,
    rng: StdRng,
    model: Model,
    facts: Facts,
    /// Numbers humans, phones and texts.
    serial: usize,
    under_way: Option<Offers>,
    /// The channels in which the leader has kept a column.
    robbed: BTreeSet<usize>,
    /// How much of each phone's inbox has been judged.
    judged: BTreeMap<String, usize>,
    open_person: Option<people::Form>,
    open_alert: Option<alerts::Form>,
    copy: Option<mishaps::Copy>,
    stamps: Option<Arc<crate::store::Stamps>>,
    stamp: Option<crate::store::Stamp>,
    words: notices::Words,
    /// Those after the first.
    versions: Vec<SignedDirectory>,
    story: Vec<String>,
    breaches: BTreeSet<&'static str>,
}

/// One round's, whose receipts are still to come.
struct Offers {
    pages: Vec<Vec<u8>>,
    permits: BTreeSet<(String, String)>,
}

type Act = fn(&mut Life);

/// Each thing that can happen, and how often.
const ACTS: [(Act, usize); 23] = [
    (Life::send, 8),
    (Life::time_passes, 3),
    (Life::cancel, 3),
    (Life::correct, 4),
    (Life::take_back, 2),
    (Life::open_alert_form, 2),
    (Life::edit_alert, 3),
    (Life::offer, 6),
    (Life::round, 6),
    (Life::deliver_keys, 1),
    (Life::import, 2),
    (Life::regroup, 1),
    (Life::change_languages, 2),
    (Life::type_a_name, 2),
    (Life::open_person_form, 2),
    (Life::save_person_form, 2),
    (Life::cut_off, 2),
    (Life::give_phone, 3),
    (Life::opt_out, 1),
    (Life::crash, 1),
    (Life::stop_and_start, 1),
    (Life::take_copy, 2),
    (Life::go_back, 2),
];

impl Life {
    fn play(seed: u64) -> Self {
        Self::play_with(seed, |_| {})
    }

    /// `before_act` is what the federation does meanwhile.
    fn play_with(seed: u64, mut before_act: impl FnMut(&mut Self)) -> Self {
        let mut life = Self {
            bench: Bench::new(0),
            rng: StdRng::seed_from_u64(seed),
            model: Model::default(),
            facts: Facts::default(),
            serial: 0,
            under_way: None,
            robbed: BTreeSet::new(),
            judged: BTreeMap::new(),
            open_person: None,
            open_alert: None,
            copy: None,
            stamps: None,
            stamp: None,
            words: Default::default(),
            versions: Vec::new(),
            story: Vec::new(),
            breaches: BTreeSet::new(),
        };
        life.bench.options.key_delay = seed.is_multiple_of(2).then_some(Duration::from_secs(3600));
        life.start_agent();
        life.move_in([6, 30, 160][seed as usize % 3]);
        // Half of those that make keys have them from the start.
        if seed.is_multiple_of(4) {
            life.bench.options.key_delay = Some(Duration::ZERO);
            life.start_agent();
            life.bench.settle_keys();
        }
        life.owe_no_notices();
        for _ in 0..STEPS {
            before_act(&mut life);
            let acts = ACTS.iter().flat_map(|(act, often)| vec![act; *often]);
            acts.choose(&mut life.rng).unwrap()(&mut life);
            life.note_owed_notices();
            life.model.forget_reused_names();
        }
        life.finish();
        life.judge_notices();
        life
    }

    fn assert_sound(&self, seed: u64) {
        let story = self.story.join("\n");
        assert!(self.breaches.is_empty(), "seed {seed}:\n{story}");
    }

    fn next(&mut self) -> usize {
        self.serial += 1;
        self.serial
    }

    fn chance(&mut self, odds: f64) -> bool {
        self.rng.random_bool(odds)
    }

    fn tell(&mut self, event: String) {
        self.story.push(event);
    }

    fn require(&mut self, holds: bool, breach: &'static str) {
        if !holds && self.breaches.insert(breach) {
            self.tell(format!("!!! {breach}"));
        }
    }

    /// Some columns lose their place in the page.
    fn offer(&mut self) {
        self.publish();
        self.offer_with([0.4, 0.8, 1.0][self.serial % 3]);
    }

    fn offer_with(&mut self, odds: f64) {
        let (permits, rng) = (self.model.permits(&self.facts), &mut self.rng);
        let mut coins = StdRng::seed_from_u64(rng.random());
        let mut pages = self.bench.offer(|_| true);
        let width = usize::from(self.bench.local.directory.settings.column_bytes);
        for (channel, page) in (0..).zip(&mut pages) {
            let chosen = page.chunks(width).filter(|_| coins.random_bool(odds));
            let chosen = Vec::from_iter(chosen.flatten().copied());
            let offered = std::mem::replace(page, chosen);
            self.robbed
                .extend((offered.len() > page.len()).then_some(channel));
            if self.robbed.contains(&channel) {
                self.read_offer(channel, offered, &permits);
            }
        }
        self.under_way = Some(Offers { pages, permits });
        self.tell("offers".into());
    }

    /// A rota's leader can publish what it has kept at any time. So copies of the phones read the whole
    /// offer, and whoever that shows a text, or leaves with half of one, may have it.
    fn read_offer(
        &mut self,
        channel: usize,
        offered: Vec<u8>,
        permits: &BTreeSet<(String, String)>,
    ) {
        let device = self.bench.worker().books.listing.device.verifying_key();
        let page = self.bench.page(channel, offered);
        for (label, phone) in &self.bench.phones {
            let Some(&human) = self
                .facts
                .owners
                .get(label)
                .filter(|_| self.channel(label) == channel)
            else {
                continue;
            };
            let mut contact = phone.contact.clone();
            let earlier = &phone.read[phone.read.len().saturating_sub(LOOKBACK_PAGES as _)..];
            let found = contact.scan(&phone.key, &device, &page, earlier);
            let mut texts = Vec::from_iter(
                found
                    .iter()
                    .map(|it| audiences::original(&it.content().text).0),
            );
            for text in &texts {
                self.facts
                    .exposed
                    .entry(text.clone())
                    .or_default()
                    .insert(human);
            }
            let hers = permits
                .iter()
                .filter(|it| it.1 == *label && contact.pending() > 0);
            texts.extend(hers.map(|it| it.0.clone()));
            for text in texts {
                let people = self.spoken_for(label);
                self.facts.doubted.entry(text).or_default().extend(people);
            }
        }
    }

    fn round(&mut self) {
        self.offer();
        self.publish();
    }

    fn publish(&mut self) {
        let Some(Offers { pages, permits }) = self.under_way.take() else {
            return;
        };
        let receipts = self.bench.publish(pages);
        self.tell("pages".into());
        for label in Vec::from_iter(self.bench.phones.keys().cloned()) {
            let inbox = &self.bench.phones[&label].inbox;
            let seen = self.judged.insert(label.clone(), inbox.len()).unwrap_or(0);
            let arrivals = inbox[seen..].to_vec();
            for content in arrivals {
                self.judge(&label, &content, &permits);
            }
        }
        self.bench.receive(receipts);
    }

    fn judge(&mut self, phone: &str, content: &Content, permits: &BTreeSet<(String, String)>) {
        let (text, found) = (&content.text, self.breaches.len());
        self.judge_text(phone, content, permits);
        if self.breaches.len() > found {
            let inbox = self.bench.phones[phone].inbox.iter();
            let count = inbox.filter(|it| it.id == content.id).count();
            self.tell(format!("that was {text:.5} on {phone}, copy {count}"));
        }
    }

    fn judge_text(&mut self, phone: &str, content: &Content, permits: &BTreeSet<(String, String)>) {
        let (text, language) = &audiences::original(&content.text);
        let human = self.facts.owners[phone];
        if !permits.contains(&(text.clone(), phone.into())) {
            let breach = match self.facts.lost_phones.contains(phone) {
                true => "a phone that was cut off or left behind got an alert",
                false => "a text reached someone whom it was not for",
            };
            self.require(false, breach);
        }
        self.facts
            .holders
            .entry(text.clone())
            .or_default()
            .insert(human);
        let people = self.spoken_for(phone);
        self.facts
            .doubted
            .entry(text.clone())
            .or_default()
            .extend(people);
        let Some(alert) = self.model.alerts.get(text).cloned() else {
            return;
        };
        self.judge_language(&alert, human, *language);
        self.require(
            content.urgent == alert.urgent,
            "an urgent alert's correction was not urgent",
        );
        if let Aim::Holders(_) = alert.aim {
            let series = self
                .model
                .alerts
                .iter()
                .filter(|it| it.1.first == alert.first && it.0 < text);
            let mut doubted = series.filter_map(|it| self.facts.doubted.get(it.0));
            let may_have_it = doubted.any(|it| it.contains(&human));
            self.require(
                may_have_it,
                "a correction reached someone who cannot have the original",
            );
        }
        self.judge_thread(phone, content, text, &alert);
    }

    /// A phone knows a series by its first alert, or by a correction that it got in that one's place.
    /// That is only for someone whom no offer of an earlier version could show that.
    fn judge_thread(&mut self, phone: &str, content: &Content, text: &str, alert: &model::Alert) {
        let series = || {
            self.model
                .alerts
                .values()
                .filter(|it| it.first == alert.first)
        };
        let inbox = self.bench.phones[phone].inbox.iter();
        let mut theirs = inbox.filter(|it| series().any(|version| version.id == it.id));
        let thread = |it: &Content| it.corrects.unwrap_or(it.id);
        let is_one_thread = theirs.all(|it| thread(it) == thread(content));
        let first = (alert.first != text).then(|| self.model.alerts[&alert.first].id);
        let has = |facts: &BTreeMap<String, Humans>, text: &String| {
            (facts.get(text)).is_some_and(|it| it.contains(&self.facts.owners[phone]))
        };
        let versions = || {
            self.model
                .alerts
                .iter()
                .filter(|it| it.1.first == alert.first)
        };
        let in_place = versions().any(|(head, it)| {
            let mut earlier = versions().filter(|it| it.0 < head);
            (it.is_in_place && it.id == thread(content) && has(&self.facts.doubted, head))
                && !earlier
                    .any(|it| has(&self.facts.exposed, it.0) || has(&self.facts.holders, it.0))
        });
        self.require(
            is_one_thread && (content.corrects == first || in_place),
            "a correction did not name its series",
        );
    }

    fn channel(&self, phone: &str) -> usize {
        self.bench.channel_of(&self.bench.phones[phone])
    }

    /// Her alone, unless she has audience keys: a cohort's record speaks for all cohorts in its channel.
    fn spoken_for(&self, phone: &str) -> Humans {
        if self.bench.options.key_delay.is_none() {
            return [self.facts.owners[phone]].into();
        }
        let (there, owners) = (self.channel(phone), self.facts.owners.iter());
        let owners = owners.filter(|it| self.channel(it.0) == there);
        owners.map(|it| *it.1).collect()
    }

    fn deliver_keys(&mut self) {
        if self.bench.options.key_delay.is_some() {
            self.bench.worker().plan_cohorts().unwrap();
            (0..4).for_each(|_| self.round());
        }
    }

    fn finish(&mut self) {
        self.catch_up();
        for _ in 0..500 {
            self.offer_with(1.0);
            self.publish();
            self.bench.worker().settle_doubts().unwrap();
            self.bench.work();
            if self.bench.worker().books.outbox.counts.queued == 0 {
                break;
            }
        }
        for (text, alert) in self.model.alerts.clone() {
            let holders = self.facts.holders.get(&text).cloned().unwrap_or_default();
            let is_kept = alert.phase != Phase::Going || alert.owed.is_subset(&holders);
            self.require(is_kept, "someone never got an alert that was for her");
            if !is_kept {
                let missed = alert.owed.difference(&holders);
                let missed = Vec::from_iter(missed.map(|it| &self.model.tenants[it].person));
                self.tell(format!("that was {text:.5}, for {missed:?}"));
            }
        }
        for phone in self.bench.phones.values() {
            let ids = BTreeSet::from_iter(phone.inbox.iter().map(|it| it.id));
            let texts = BTreeSet::from_iter(phone.inbox.iter().map(|it| &it.text));
            let both = BTreeSet::from_iter(phone.inbox.iter().map(|it| (it.id, &it.text)));
            assert_eq!(ids.len(), both.len(), "a phone got two texts of one alert");
            assert_eq!(ids.len(), texts.len(), "a phone tells alerts apart by id");
        }
    }
}

pub fn seeds(usual: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("LANTERN_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("LANTERN_SEEDS is A..B");
    first.parse().unwrap()..end.parse().unwrap()
}

fn assert_sound(seed: u64) {
    println!("seed {seed}");
    Life::play(seed).assert_sound(seed);
}

#[test]
fn in_any_life_each_text_reaches_those_whom_it_is_for_and_nobody_else() {
    seeds("0..12").for_each(assert_sound);
}

#[test]
fn a_form_is_stale_once_a_phone_has_come_and_gone() {
    assert_sound(4440);
}

#[test]
fn so_it_does_where_a_group_that_is_left_out_is_renamed_and_its_name_used_again() {
    [2071, 3122, 3607, 3766, 4195, 30790]
        .into_iter()
        .for_each(assert_sound);
}

#[test]
fn so_it_does_where_a_leader_has_kept_a_column_of_a_cancelled_alert() {
    [67, 71, 112, 140, 173].into_iter().for_each(assert_sound);
}

#[test]
fn so_it_does_where_a_cancelled_alert_has_a_column_left_in_a_bucket_that_is_saved() {
    assert_sound(43);
}

/// In both, the phone has the alert already.
#[test]
fn so_it_does_where_a_phone_is_cut_off_while_its_alert_goes_to_others() {
    [256, 292].into_iter().for_each(assert_sound);
}
