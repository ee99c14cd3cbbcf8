//! Draws a [`Recipe`]'s workload. The order of the draws is fixed: a seed's files must not change.

use std::ops::RangeInclusive;

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::{IndexedRandom, SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::people::{CLOSING, GREETING, LANGUAGES};
use super::recipe::{Recipe, RecipeError, Senders, Shape, apportion};
use super::{
    Fault, FaultKind, Id, Kind, PhoneEvent, PhoneState, Recipients, Send, Workload, sort_distinct,
};

/// The most recipients of a send that trickles in, and of one on an ordinary day.
const TRICKLE_RECIPIENTS: usize = 40;
const DAY_RECIPIENTS: usize = 2000;
/// An ordinary day's fraction of sends in each hour.
const SENDS_BY_HOUR: [u32; 24] = [
    1, 1, 1, 1, 1, 2, 4, 8, 12, 12, 10, 9, 10, 9, 8, 8, 10, 13, 15, 13, 9, 6, 3, 2,
];

impl Recipe {
    pub fn generate(&self) -> Result<Workload, RecipeError> {
        self.check()?;
        write(self)
    }
}

fn write(recipe: &Recipe) -> Result<Workload, RecipeError> {
    let mut writer = Writer {
        recipe,
        rng: ChaCha8Rng::seed_from_u64(recipe.seed),
        workload: Workload::default(),
    };
    writer.enrol();
    writer.overlap()?;
    writer.add_sends();
    let surge = writer.workload.sends.len();
    writer.add_probes();
    writer.add_kills();
    writer.add_reconnects();
    // Last, so that these options leave the draws above as they are without them.
    writer.add_real_life(surge);
    let mut workload = writer.workload;
    workload.sends.sort_by_key(|send| send.at_ms);
    for (line, send) in workload.sends.iter_mut().enumerate() {
        send.line = line;
    }
    workload.add_copies();
    Ok(workload)
}

struct Writer<'a> {
    recipe: &'a Recipe,
    rng: ChaCha8Rng,
    workload: Workload,
}

impl Writer<'_> {
    fn enrol(&mut self) {
        let mut members: Vec<Id> = (0..self.recipe.members.into()).collect();
        members.shuffle(&mut self.rng);
        let mut rosters = Vec::new();
        let mut homes = Vec::new();
        for (organizer, size) in self.recipe.roster_sizes().into_iter().enumerate() {
            rosters.push(members[homes.len()..][..size].to_vec());
            homes.extend(std::iter::repeat_n(organizer, size));
        }
        let others = rosters.len() - 1;
        let joins = usize::from(self.recipe.busy_rosters.saturating_sub(1)).min(others);
        let busy = self.recipe.busy_members() as usize;
        for place in index::sample(&mut self.rng, members.len(), busy) {
            for step in index::sample(&mut self.rng, others, joins) {
                rosters[(homes[place] + 1 + step) % (others + 1)].push(members[place]);
            }
        }
        rosters.iter_mut().for_each(sort_distinct);
        self.workload.rosters = (0..).zip(rosters).collect();
    }

    /// Each roster grows in proportion to its size, by members drawn from the whole city.
    fn overlap(&mut self) -> Result<(), RecipeError> {
        let (members, rosters) = (self.recipe.members as usize, &mut self.workload.rosters);
        let lacking = (self.recipe.rows()).saturating_sub(rosters.values().map(Vec::len).sum());
        let fixed = usize::from(self.recipe.senders == Senders::One && rosters.len() > 1);
        let sizes = Vec::from_iter(rosters.values().skip(fixed).map(|it| it.len() as f64));
        let growing = (rosters.values_mut().skip(fixed)).zip(apportion(lacking, &sizes));
        for (roster, more) in growing.filter(|(_, more)| *more > 0) {
            if roster.len() + more > members {
                return Err(RecipeError::TooMuchOverlap);
            }
            let drawn = index::sample(&mut self.rng, members, roster.len() + more);
            let drawn = drawn.into_iter().map(|member| member as Id);
            let new = drawn.filter(|member| roster.binary_search(member).is_err());
            roster.extend(Vec::from_iter(new.take(more)));
            sort_distinct(roster);
        }
        Ok(())
    }

    fn add_sends(&mut self) {
        if self.recipe.shape == Shape::PassedOn {
            let (desk, at_ms) = (self.recipe.organizers.into(), self.send_time());
            self.workload.follows = (0..desk).map(|it| (it, desk)).collect();
            return self.add_send(at_ms, desk, Vec::new(), false, &self.recipe.text_bytes);
        }
        let senders = match self.recipe.senders {
            Senders::One => 1,
            _ => self.workload.rosters.len(),
        };
        let rosters = self.workload.rosters.values().take(senders);
        let sizes: Vec<f64> = rosters.map(|roster| roster.len() as f64).collect();
        let notifications = match self.recipe.shape {
            Shape::Everyone => sizes.iter().sum::<f64>() as usize,
            _ => self.recipe.notifications(),
        };
        for (organizer, mut left) in (0..).zip(apportion(notifications, &sizes)) {
            // Recipients are dealt from a shuffled roster, so that none repeats before all are used.
            let mut deck = Vec::new();
            while left > 0 {
                if deck.is_empty() {
                    deck = self.workload.roster(organizer).to_vec();
                    deck.shuffle(&mut self.rng);
                }
                let count = self.recipient_count().min(left).min(deck.len());
                let to = deck.split_off(deck.len() - count);
                left -= count;
                let at_ms = self.send_time();
                let urgent = self.recipe.shape == Shape::Day && self.rng.random_ratio(1, 5);
                self.add_send(at_ms, organizer, to, urgent, &self.recipe.text_bytes);
            }
        }
    }

    fn recipient_count(&mut self) -> usize {
        match self.recipe.shape {
            Shape::Citywide | Shape::Everyone | Shape::PassedOn | Shape::Silence => usize::MAX,
            Shape::Personal => 1,
            Shape::Trickle => self.log_uniform(1, TRICKLE_RECIPIENTS),
            Shape::Day if self.rng.random_ratio(49, 50) => self.log_uniform(1, 8),
            Shape::Day => self.log_uniform(8, DAY_RECIPIENTS),
        }
    }

    fn send_time(&mut self) -> u64 {
        let mut fraction: f64 = self.rng.random();
        if self.recipe.shape == Shape::Day {
            let hours = WeightedIndex::new(SENDS_BY_HOUR).expect("fixed weights");
            fraction = (hours.sample(&mut self.rng) as f64 + fraction) / 24.0;
        }
        (fraction * self.recipe.over_ms() as f64) as u64
    }

    fn log_uniform(&mut self, least: usize, most: usize) -> usize {
        let ratio = (most + 1) as f64 / least as f64;
        ((least as f64 * ratio.powf(self.rng.random())) as usize).clamp(least, most)
    }

    fn add_send(
        &mut self,
        at_ms: u64,
        organizer: Id,
        mut to: Vec<Id>,
        urgent: bool,
        sizes: &RangeInclusive<u16>,
    ) {
        let bytes = self.log_uniform((*sizes.start()).into(), (*sizes.end()).into());
        sort_distinct(&mut to);
        let whole_roster = to.len() == self.workload.roster(organizer).len();
        self.workload.sends.push(Send {
            line: 0,
            desk: None,
            at_ms,
            organizer,
            to: match whole_roster {
                true => Recipients::All,
                false => Recipients::Members(to),
            },
            kind: match (urgent, self.rng.random()) {
                (true, _) => Kind::Eviction,
                (false, true) => Kind::Vote,
                (false, false) => Kind::Safety,
            },
            urgent,
            text: self.recipe.texts.write(bytes, &mut self.rng),
            merge: false,
            groups: Vec::new(),
            translations: Default::default(),
        });
    }

    fn add_probes(&mut self) {
        for _ in 0..self.recipe.probes {
            let organizer = match self.recipe.probes_by_first {
                true => 0,
                false => self.rng.random_range(0..self.recipe.organizers).into(),
            };
            let roster = self.workload.roster(organizer);
            let member = *roster.choose(&mut self.rng).expect("no roster is empty");
            let at_ms = (self.rng).random_range(0..=u64::from(self.recipe.probes_over) * 1000);
            let sizes = self.recipe.probe_bytes.as_ref();
            self.add_send(
                at_ms,
                organizer,
                vec![member],
                true,
                sizes.unwrap_or(&self.recipe.text_bytes),
            );
            self.workload.live.push(member);
        }
    }

    fn add_kills(&mut self) {
        let (relays, kill) = (self.recipe.relays.into(), self.recipe.kill.into());
        let relays: Vec<usize> = match (kill, &self.recipe.kill_relays[..]) {
            (0, []) if !self.recipe.kill_agent && self.recipe.kill_agents_percent == 0 => return,
            (0, named) => named.iter().copied().map(usize::from).collect(),
            _ => index::sample(&mut self.rng, relays, kill).into_vec(),
        };
        let recipe = self.recipe;
        let all = usize::from(recipe.organizers);
        let mut agents = match (all * usize::from(recipe.kill_agents_percent)).div_ceil(100) {
            0 => Vec::from_iter(recipe.kill_agent.then_some(0)),
            count => Vec::from_iter(
                index::sample(&mut self.rng, all, count)
                    .iter()
                    .map(|it| it as Id),
            ),
        };
        let kill = match (recipe.silent, recipe.power_loss, recipe.wipe) {
            (true, ..) => FaultKind::Silence,
            (_, true, _) => FaultKind::PowerLoss,
            (.., true) => FaultKind::Wipe,
            _ => FaultKind::Kill,
        };
        let (waves, down_s) = (recipe.waves.into(), recipe.restart_after.map(u64::from));
        for wave in 0..waves {
            let at_s = u64::from(recipe.faults_at) + wave as u64 * (down_s.unwrap_or(0) + 1);
            let restart = down_s.map(|down_s| (at_s + down_s, FaultKind::Restart));
            let its_own = wave * relays.len() / waves..(wave + 1) * relays.len() / waves;
            for (at_s, fault) in [(at_s, kill)].into_iter().chain(restart) {
                self.workload.faults.push(Fault {
                    at_ms: at_s * 1000,
                    fault,
                    relays: relays[its_own.clone()].to_vec(),
                    organizers: agents.clone(),
                });
            }
            agents.clear();
        }
    }

    fn some_recipients(&mut self, percent: u8) -> Vec<Id> {
        let recipients = |send| self.workload.recipients(send).iter().copied();
        let mut members: Vec<Id> = self.workload.sends.iter().flat_map(recipients).collect();
        members.extend((self.workload.follows.iter()).flat_map(|it| self.workload.roster(it.0)));
        sort_distinct(&mut members);
        members.retain(|_| self.rng.random_ratio(percent.into(), 100));
        members
    }

    /// The first `surge` sends are not probes.
    fn add_real_life(&mut self, surge: usize) {
        let (recipe, after_ms) = (self.recipe, u64::from(self.recipe.after) * 1000);
        if recipe.groups {
            self.workload.add_groups(&mut self.rng);
        }
        if let Some(left_out) = recipe.two_groups_less {
            (self.workload).split_groups(surge, left_out.into(), &mut self.rng);
        }
        if let Some(later) = recipe.correction {
            let (at_ms, roster) = (u64::from(later) * 1000, self.workload.roster(0).to_vec());
            self.add_send(at_ms, 0, roster, true, &recipe.text_bytes);
        }
        let sends = &mut self.workload.sends;
        let probes = sends.split_off(surge);
        if let Some(later) = recipe.second_wave {
            sends.extend_from_within(..);
            for send in &mut sends[surge..] {
                send.at_ms += u64::from(later) * 1000;
                send.text = recipe.texts.write(send.text.len(), &mut self.rng);
            }
        }
        for send in sends.iter_mut().filter(|_| recipe.merge) {
            let room = send
                .text
                .len()
                .saturating_sub(GREETING.len() + CLOSING.len());
            let body = &send.text[..send.text.floor_char_boundary(room)];
            (send.text, send.merge) = ([GREETING, body, CLOSING].concat(), true);
        }
        for send in sends.iter_mut().filter(|_| recipe.translated_percent > 0) {
            let text = recipe.texts.write(send.text.len(), &mut self.rng);
            send.translations.insert(LANGUAGES[1].into(), text);
        }
        let waves = sends.len();
        sends.extend(probes);
        sends.iter_mut().for_each(|send| send.at_ms += after_ms);
        self.workload.add_fields(&mut self.rng);
        if recipe.translated_percent > 0 {
            (self.workload).add_languages(recipe.translated_percent, &mut self.rng);
        }
        if let Some(languages) = recipe.languages {
            let counts = (recipe.members as usize, waves);
            (self.workload).translate(counts, languages.into(), &mut self.rng);
        }
        let (fraction, unused) = (recipe.churn_percent / 100.0, recipe.members.into());
        self.workload.add_changes(fraction, unused, &mut self.rng);
        if recipe.away_percent > 0 {
            let members = self.some_recipients(recipe.away_percent);
            for (at_ms, state) in [(0, PhoneState::Away), (after_ms, PhoneState::Online)] {
                self.workload.phone_events.push(PhoneEvent {
                    at_ms,
                    members: members.clone(),
                    state,
                });
            }
            self.workload.phone_events.sort_by_key(|event| event.at_ms);
        }
    }

    fn add_reconnects(&mut self) {
        if self.recipe.reconnect_percent == 0 {
            return;
        }
        let members = self.some_recipients(self.recipe.reconnect_percent);
        let back_s = u64::from(self.recipe.faults_at) + 1;
        let left_s = back_s.saturating_sub(self.recipe.offline_for.into());
        for (at_s, state) in [(left_s, PhoneState::Offline), (back_s, PhoneState::Online)] {
            self.workload.phone_events.push(PhoneEvent {
                at_ms: at_s * 1000,
                members: members.clone(),
                state,
            });
        }
    }
}
