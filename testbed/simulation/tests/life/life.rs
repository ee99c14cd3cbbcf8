//! One seed's life: its town, its ledger and its story.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;
use std::path::Path;
use std::sync::Arc;

use lantern_agent::{Agent, AlertId, AlertStatus, AlertsQuery};
use lantern_phone::{Alert, AlsoFrom, Event};
use lantern_simulation::{Conditions, Party, Plan, START_MS, STEP_MS};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use crate::acts::{ACTS, Outage, Scripts};
use crate::ledger::{Backup, Ledger};
use crate::system::{self, now_ms};
use crate::town::Town;

const STEPS: usize = 55;
/// Once the faults are over, the longest time in which nothing is saved or shown, though something is owed.
const STUCK_LIMIT_MS: u64 = 90_000;
/// However busy the agents are.
const ENDING_LIMIT_MS: u64 = 1_800_000;
/// For what should not come to show itself.
const LINGER_MS: u64 = 8_000;

pub type Story = Arc<Mutex<Vec<String>>>;
/// How often each thing happened.
pub type Counts = BTreeMap<String, usize>;

pub struct Life {
    pub town: Town,
    pub ledger: Ledger,
    pub rng: StdRng,
    /// Of each of the ledger's versions.
    pub ids: Vec<AlertId>,
    pub backups: BTreeMap<usize, Backup>,
    /// By phone and organizer, all that have ever been enrolled.
    pub joined: BTreeSet<(usize, usize)>,
    /// Those that the world does not end by itself, with when they end.
    pub outages: BTreeMap<Outage, u64>,
    /// For each phone that runs and can reach a majority.
    pub unbroken_since_ms: BTreeMap<usize, u64>,
    /// By organizer.
    pub scripts: BTreeMap<usize, Scripts>,
    /// A follower is away for long only once in a life.
    pub has_stayed_away: bool,
    /// By phone, the texts that have made a sound.
    rung: BTreeSet<(usize, String)>,
    /// By phone, the versions that came with no sound, and have made none since.
    silent: BTreeSet<(usize, usize)>,
    counts: Counts,
    serial: usize,
    story: Story,
}

impl Life {
    /// Panics at the first breach. Returns the town's fingerprint too.
    pub fn play(seed: u64, disks: &Path, story: Story) -> (Counts, u64) {
        system::take_over(seed);
        let mut rng = StdRng::seed_from_u64(seed);
        let plan = plan(seed, &mut rng);
        let mut life = Self {
            town: Town::new(&plan, rng.random(), disks),
            ledger: Ledger::default(),
            rng,
            ids: Vec::new(),
            backups: BTreeMap::new(),
            joined: BTreeSet::new(),
            outages: BTreeMap::new(),
            unbroken_since_ms: BTreeMap::new(),
            scripts: BTreeMap::new(),
            has_stayed_away: false,
            rung: BTreeSet::new(),
            silent: BTreeSet::new(),
            counts: Counts::new(),
            serial: 0,
            story,
        };
        let settings = &life.town.world.keys.directory.settings;
        let (replicas, pace) = (settings.replicas, settings.pace_for);
        let (relays, organizers) = (plan.relays, plan.lanes.len());
        life.tell(
            "begin",
            format!("{relays} relays, {replicas} replicas, {organizers} organizers, pace {pace:?}"),
        );
        life.pass(4_000);
        (0..organizers).for_each(|it| life.move_in(it));
        for follower in 1..organizers {
            if life.chance(0.75) {
                life.follow(follower);
            }
        }
        for organizer in 0..organizers {
            if life.chance(0.6) {
                life.add_tokens(organizer);
            }
        }
        for _ in 0..STEPS {
            ACTS.choose_weighted(&mut life.rng, |it| it.1).unwrap().0(&mut life);
            let pause_ms = *[0, 100, 500, 1_500, 3_000, 6_000]
                .choose(&mut life.rng)
                .unwrap();
            life.pass(pause_ms);
        }
        life.finish();
        (life.counts, life.town.fingerprint())
    }

    pub fn tell(&mut self, kind: &str, details: String) {
        let at_s = (now_ms() - START_MS) as f64 / 1000.0;
        self.story
            .lock()
            .push(format!("{at_s:7.2} {kind}: {details}"));
        self.count(kind, 1);
    }

    pub fn next(&mut self) -> usize {
        self.serial += 1;
        self.serial
    }

    pub fn chance(&mut self, odds: f64) -> bool {
        self.rng.random_bool(odds)
    }

    /// One whose agent runs.
    pub fn organizer(&mut self) -> Option<usize> {
        let (world, all) = (&self.town.world, 0..self.town.world.agents.len());
        all.filter(|it| world.is_running(Party::Agent(*it)))
            .choose(&mut self.rng)
    }

    pub fn call<T, F: Future<Output = T>>(
        &mut self,
        organizer: usize,
        call: impl FnOnce(Agent) -> F,
    ) -> T {
        let agent = self.town.world.agents[organizer].agent();
        self.town.call(organizer, call(agent))
    }

    /// Now and then her computer crashes before it has answered a first try. It runs again when this returns.
    pub fn crashes_during<F: Future>(
        &mut self,
        organizer: usize,
        call: impl FnOnce(Agent) -> F,
    ) -> bool {
        if self.town.world.is_cut(Party::Agent(organizer)) || !self.chance(0.15) {
            return false;
        }
        self.note_starts(organizer);
        let (agent, passes) = (
            self.town.world.agents[organizer].agent(),
            self.rng.random_range(1..9),
        );
        self.tell("crash in that", format!("after {passes} passes"));
        self.town.call_for(organizer, passes, call(agent));
        self.town.crash_agent(organizer, 1_000);
        self.pass(1_000);
        true
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            self.town.step();
            self.end_outages(now_ms());
            self.listen();
            if now_ms().is_multiple_of(200) {
                self.check_promptness();
            }
            if now_ms().is_multiple_of(1000) {
                for organizer in 0..self.town.world.agents.len() {
                    if self.town.world.is_running(Party::Agent(organizer)) {
                        self.note_copies(organizer);
                    }
                }
            }
        }
    }

    /// A scheduled alert is for those who are in its audience when it starts, so this comes before any
    /// change to a roster.
    pub fn note_starts(&mut self, organizer: usize) {
        self.note_copies(organizer);
        for index in 0..self.ledger.versions.len() {
            let (version, id) = (&self.ledger.versions[index], self.ids[index]);
            if version.organizer == organizer && version.is_waiting {
                let aim = version.aim.clone().unwrap();
                let status = self
                    .call(organizer, |it| async move { it.alert(id).await })
                    .unwrap();
                if status.state != lantern_agent::State::Scheduled {
                    assert!(status.send_ms <= now_ms(), "#{index} has started early");
                    self.ledger.start(index, &aim);
                }
            }
        }
    }

    /// Judges what agents and phones have said.
    pub fn listen(&mut self) {
        self.ledger.expire(now_ms());
        for organizer in 0..self.town.world.agents.len() {
            while let Ok(event) = self.town.world.agents[organizer].events.try_recv() {
                if let lantern_agent::Event::Saved { alert, people, .. } = event
                    && let Some(version) = self.version_of(organizer, alert)
                {
                    people
                        .iter()
                        .for_each(|id| holds(self.ledger.hear_saved(version, id, now_ms())));
                }
            }
        }
        for (phone, event) in std::mem::take(&mut self.town.told) {
            let rings = matches!(event, Event::Shown(_));
            match event {
                Event::Shown(entry) | Event::Silent(entry) => {
                    let version = self.judge(phone, &entry.alert);
                    if rings {
                        self.note_sound(phone, version, &entry.alert.text);
                    }
                    // One that was folded into its twin rings after all when that is corrected.
                    if rings
                        && self.silent.remove(&(phone, version))
                        && self.has_own_correction(version)
                    {
                        continue;
                    }
                    holds(self.ledger.announce(phone, version));
                    self.silent.extend((!rings).then_some((phone, version)));
                    self.count(&format!("shown by {:?}", self.town.phones[phone].choice), 1);
                }
                Event::Switched { from, trouble } => {
                    assert!(
                        !trouble.is_lie(),
                        "phone {phone} accuses honest {from}: {trouble}"
                    )
                }
                Event::Fork(_)
                | Event::Pruned(_)
                | Event::Unreadable { .. }
                | Event::Revoked { .. } => {
                    panic!("phone {phone} says {event:?}")
                }
                _ => {}
            }
        }
    }

    /// One that the agent still knows.
    pub fn known(&self, id: AlertId) -> Option<usize> {
        let index = self.ids.iter().position(|it| *it == id);
        index.filter(|it| !self.ledger.versions[*it].is_forgotten)
    }

    /// Of an alert that has begun to go, which the ledger may not have noted yet.
    pub fn version_of(&mut self, organizer: usize, id: AlertId) -> Option<usize> {
        if self.known(id).is_none() && self.town.world.is_running(Party::Agent(organizer)) {
            self.note_copies(organizer);
        }
        let index = self.ids.iter().position(|it| *it == id)?;
        let version = &self.ledger.versions[index];
        if let Some(aim) = version.aim.clone().filter(|_| version.is_waiting) {
            self.ledger.start(index, &aim);
        }
        Some(index)
    }

    fn judge(&mut self, phone: usize, alert: &Alert) -> usize {
        let sent = (alert.organizer.0 as usize, alert.text.as_str());
        self.version_of(sent.0, alert.id);
        let index = holds(self.ledger.judge(phone, sent, alert.published_ms.unwrap()));
        let is_copy = self.ledger.versions[index].copy_of.is_some();
        assert_eq!(
            alert.passed_on.is_some(),
            is_copy,
            "#{index} has the wrong credit"
        );
        index
    }

    /// The same alert from several organizers rings once, unless a correction comes between.
    fn note_sound(&mut self, phone: usize, index: usize, text: &str) {
        assert!(
            self.rung.insert((phone, text.into())) || self.is_corrected(index),
            "phone {phone} rings twice for #{index}"
        );
    }

    /// Whether any organizer who passed it on has written a correction of her own.
    fn has_own_correction(&self, index: usize) -> bool {
        let ledger = &self.ledger;
        let original = ledger.versions[index].copy_of.unwrap_or(index);
        let twins = (0..ledger.rosters.len()).filter_map(|it| ledger.sent_by(it, original));
        let mut copies = twins.filter(|it| ledger.versions[*it].copy_of.is_some());
        copies
            .any(|it| (ledger.series(ledger.versions[it].series)).any(|it| it.1.copy_of.is_none()))
    }

    /// Whether it has other versions, with any organizer who sent it.
    fn is_corrected(&self, index: usize) -> bool {
        let ledger = &self.ledger;
        let original = ledger.versions[index].copy_of.unwrap_or(index);
        let mut twins = (0..ledger.rosters.len()).filter_map(|it| ledger.sent_by(it, original));
        twins.any(|it| ledger.series(ledger.versions[it].series).count() > 1)
    }

    fn count(&mut self, kind: &str, more: usize) {
        *self.counts.entry(kind.into()).or_default() += more;
    }

    /// Its versions. Each is there once, and only the last of its series stands.
    pub fn inbox(&mut self, phone: usize) -> BTreeSet<usize> {
        let inbox = self.town.phones[phone].keeper.as_ref().unwrap().inbox();
        let versions = Vec::from_iter(inbox.iter().map(|it| self.judge(phone, &it.alert)));
        let mut all = BTreeSet::new();
        for (entry, &version) in inbox.iter().zip(&versions) {
            let original = self.ledger.versions[version].copy_of.unwrap_or(version);
            let twin = |it: &AlsoFrom| {
                self.ledger
                    .sent_by(it.organizer.0 as usize, original)
                    .unwrap()
            };
            for version in entry.also_from.iter().map(twin).chain([version]) {
                assert!(all.insert(version), "phone {phone} lists #{version} twice");
            }
        }
        for (entry, &version) in inbox.iter().zip(&versions) {
            let later = all
                .iter()
                .copied()
                .filter(|it| self.ledger.before(*it).contains(&version));
            let last = later.max_by_key(|it| self.ledger.before(*it).len());
            let corrected_by = last.map(|it| self.ids[it]);
            assert!(
                entry.corrected_by == corrected_by,
                "phone {phone} marks #{version} wrongly, where the last version is {last:?}"
            );
            let is_heard = last.is_some() || self.ledger.announced.contains(&(phone, version));
            assert!(
                is_heard,
                "phone {phone} lists #{version}, and never announced it"
            );
        }
        all
    }

    /// By phone and version.
    fn inboxes(&mut self) -> BTreeSet<(usize, usize)> {
        let mut all = BTreeSet::new();
        for phone in 0..self.town.phones.len() {
            all.extend(self.inbox(phone).into_iter().map(|it| (phone, it)));
        }
        let lost = self.ledger.announced.difference(&all).next();
        assert!(
            lost.is_none(),
            "announced, and gone from the inbox: {lost:?}"
        );
        all
    }

    pub fn open_alert(&mut self, organizer: usize) -> Option<AlertStatus> {
        let query = AlertsQuery {
            open: true,
            ..AlertsQuery::default()
        };
        let open = self.call(organizer, |it| async move { it.alerts(query).await });
        open.unwrap().alerts.into_iter().next()
    }

    /// Why the life cannot end yet.
    fn unfinished(&mut self) -> Option<String> {
        for organizer in 0..self.town.world.agents.len() {
            if !self.town.world.is_running(Party::Agent(organizer)) {
                return Some(format!("organizer {organizer} is away"));
            }
            self.decide_as(organizer, 0.0);
            if let Some(version) = self.ledger.not_passed_on(organizer, now_ms()) {
                return Some(format!(
                    "organizer {organizer} has not passed on #{version}"
                ));
            }
            if let Some(it) = self.open_alert(organizer) {
                return Some(format!(
                    "\"{:.5}\" is {:?}, and saved for {} of {}",
                    it.text, it.state, it.saved, it.recipients
                ));
            }
        }
        let inboxes = self.inboxes();
        let is_paid = |(version, phones): &(usize, Vec<usize>)| {
            phones.iter().any(|it| inboxes.contains(&(*it, *version)))
        };
        let unpaid = self
            .ledger
            .debts(&inboxes)
            .into_iter()
            .find(|it| !is_paid(it));
        unpaid.map(|(version, phones)| format!("#{version} never reached phone {phones:?}"))
    }

    /// An alert may wait behind a restore's notices, of which the ledger knows nothing.
    fn columns_saved(&mut self) -> usize {
        let mut columns = 0;
        for organizer in 0..self.town.world.agents.len() {
            if self.town.world.is_running(Party::Agent(organizer)) {
                let status = self.call(organizer, |it| async move { it.status().await });
                columns += status.unwrap().columns_saved as usize;
            }
        }
        columns
    }

    fn finish(&mut self) {
        self.end_outages(u64::MAX);
        self.tell("end", "every fault is mended".into());
        let (mut stuck, limit_ms) = ((0, now_ms()), now_ms() + ENDING_LIMIT_MS);
        while self.unfinished().is_some() && now_ms() < limit_ms {
            let progress = self.ledger.progress() + self.columns_saved();
            if progress != stuck.0 {
                stuck = (progress, now_ms());
            } else if now_ms() >= stuck.1 + STUCK_LIMIT_MS {
                break;
            }
            self.pass(1_000);
        }
        self.pass(LINGER_MS);
        holds(self.unfinished().map_or(Ok(()), Err));
        assert!(
            !self.town.world.has_repeated_a_column(),
            "a column was sent twice"
        );
        let inboxes = self.inboxes();
        self.count("owed", self.ledger.debts(&inboxes).len());
    }
}

fn plan(seed: u64, rng: &mut StdRng) -> Plan {
    let lanes = Vec::from_iter((0..rng.random_range(2..=3)).map(|_| rng.random_range(1..=3)));
    Plan {
        relays: rng.random_range(4..=7),
        replicas: None,
        shards: 2,
        buckets: rng.random_range(2..=3),
        pace: rng.random_range(3..=6),
        page_rounds: (!seed.is_multiple_of(3)).then(|| rng.random_range(1..=2)),
        lanes,
        members: 0,
        conditions: *[Conditions::LOOPBACK, Conditions::LOSSY]
            .choose(rng)
            .unwrap(),
    }
}

#[track_caller]
pub fn holds<T>(verdict: Result<T, String>) -> T {
    verdict.unwrap_or_else(|breach| panic!("{breach}"))
}
