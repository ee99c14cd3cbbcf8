//! Some slots under one layout, and when to share them afresh.
//!
//! A sharing is never given up for a guess. One that is silent or late is kept while others are
//! tried, and the first of those to pass the check takes over.

use lantern_protocol::{LayoutId, RelayId, SignedDirectory};
use lantern_subscription::frames::{self, Reply, SharingNumber};

use super::asking::{Asking, Lack};
use super::attempt::{Attempt, Standing};
use super::doubts::{Candidate, Plan};
use super::leg::Following;
use super::line::LineId;
use super::patience::{HEAD_START_MS, PATIENT_MS};
use super::purpose::{Draw, Purpose};
use super::relays::Relays;
use super::upload::Upload;
use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::reading::Reading;
use crate::transport::Source;

const MAX_SPENT: usize = 2;
/// For sharings since a page last came on time. The first can try every four of six replicas.
const RETRIES: Backoff = Backoff::new(15, 1000, 2500);
/// For those that only look for a page which nobody says exists. The shard may be stalled.
const TOUR: Backoff = Backoff::new(1, 10_000, 80_000);
/// For going back to the front that the phone would have chosen. Each time costs a sharing.
const REVIEWS: Backoff = Backoff::new(0, 120_000, 7_200_000);

pub(super) struct Subscription {
    pub purpose: Purpose,
    pub layout: Option<LayoutId>,
    /// When it shares though nothing is wanted yet, since its layout is about to begin.
    pub ahead_ms: Option<u64>,
    /// When it last had a use.
    pub used_ms: u64,
    /// Some replica had failed the phone when it last shared, so its front may not be its first choice.
    is_displaced: bool,
    /// Oldest first.
    pub attempts: Vec<Attempt>,
    retries: Backoff,
    tour: Backoff,
    reviews: Backoff,
}

impl Subscription {
    pub fn new(reading: &mut Reading, place: (Way, usize), layout: SignedDirectory) -> Self {
        let mut reviews = REVIEWS;
        reviews.note_try(reading);
        Self {
            layout: layout.layout_id(),
            purpose: Purpose::new(reading, place, layout),
            ahead_ms: None,
            used_ms: reading.now_ms(),
            is_displaced: false,
            attempts: Vec::new(),
            retries: RETRIES,
            tour: TOUR,
            reviews,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.purpose.wants.are_any()
    }

    /// Whether it has all the pages that its front has said exist.
    pub fn is_level(&self, relays: &Relays) -> bool {
        let is_reached = |line| {
            (relays.lines.open.get(line)).is_some_and(|it| it.next <= self.purpose.wants.next)
        };
        (self.attempts.iter()).any(|it| {
            (it.legs.iter()).all(|leg| {
                matches!(leg.following, Following::Yes | Following::Woken) && is_reached(&leg.line)
            })
        })
    }

    /// The backlog is not known before the page that `is_first` after a crowd.
    pub fn saw_timely_page(&mut self, is_first: bool) {
        let Purpose {
            wants, deadlines, ..
        } = &mut self.purpose;
        if wants.fetches.is_empty() && !is_first {
            deadlines.end_backlog();
        }
        let is_on_time = |it: &&mut Attempt| it.standing == Standing::Late && it.keeps_up(wants);
        if !self.attempts.iter().any(Attempt::is_counted)
            && let Some(it) = self.attempts.iter_mut().find(is_on_time)
        {
            it.standing = Standing::Counted;
        }
        self.retries.reset();
        self.tour.reset();
    }

    /// The attempt and the leg that a reply is for.
    pub fn find(&self, line: LineId, sharing: SharingNumber) -> Option<(usize, usize)> {
        self.attempts
            .iter()
            .enumerate()
            .find_map(|(place, attempt)| {
                let leg =
                    (attempt.legs.iter()).position(|it| (it.line, it.sharing) == (line, sharing));
                Some((place, leg?))
            })
    }

    pub fn hear(
        &mut self,
        reading: &mut Reading,
        relays: &mut Relays,
        (place, leg): (usize, usize),
        reply: Reply,
    ) -> Result<(), Trouble> {
        let attempt = &mut self.attempts[place];
        // The upload for a layout that has not begun is part of the same try.
        if attempt.asking.was_by_hash()
            && matches!(reply, Reply::Trouble { trouble: frames::Trouble::Unasked, relay, .. } if Some(relay) == attempt.plan.front)
        {
            self.ahead_ms = self.ahead_ms.min(Some(reading.now_ms()));
        }
        if attempt.hear((reading, relays, &mut self.purpose), leg, reply)? && attempt.is_counted() {
            if let Some(question) = &mut self.purpose.question
                && let Some(pair) = attempt.asking.pair()
                && let Some(line) = relays.lines.open.get(&attempt.legs[leg].line)
            {
                question.note_held(pair);
                question.home.note_served(reading, pair, line);
            }
            let others = (self.attempts.iter_mut().enumerate()).filter(|it| it.0 != place);
            others.for_each(|(_, it)| it.standing = Standing::Over);
        }
        self.sweep(relays);
        Ok(())
    }

    /// `may_share` is false while something is on its way that could make a sharing useless.
    pub fn go_on(&mut self, reading: &mut Reading, relays: &mut Relays, may_share: bool) {
        let is_idle = !self.is_wanted();
        if self.purpose.question.is_some() {
            let holders = relays.directory(reading).clone();
            if self.purpose.retire_question(reading, &holders) {
                (self.attempts.iter_mut()).for_each(|it| it.standing = Standing::Retired);
            }
        }
        let mut spent = self.attempts.iter().filter(|it| !it.is_counted()).count();
        for attempt in &mut self.attempts {
            attempt.go_on(reading, relays, &mut self.purpose);
            let is_surplus = spent > MAX_SPENT && attempt.standing != Standing::Straining;
            if !attempt.is_counted() && (is_idle || is_surplus) {
                (attempt.standing, spent) = (Standing::Over, spent.saturating_sub(1));
            } else if attempt
                .asking
                .has_lapsed(reading, relays.directory(reading))
            {
                attempt.standing = Standing::Over;
            }
        }
        self.sweep(relays);
        let is_paid = !self.attempts.is_empty() && self.attempts.iter().all(|it| !it.owes_page);
        if is_paid || !self.purpose.wants.follows {
            self.purpose.deadlines.forget_page();
        }
        if !is_idle
            || self
                .ahead_ms
                .is_some_and(|at_ms| reading.clock.has_come(at_ms))
        {
            self.go_home(reading, relays);
            self.review(reading, relays);
            self.share(reading, relays, may_share);
        }
    }

    fn sweep(&mut self, relays: &mut Relays) {
        let over = (self.attempts).extract_if(.., |it| it.standing == Standing::Over);
        over.for_each(|it| it.end(relays));
    }

    fn candidates(&self, reading: &Reading, relays: &Relays) -> Vec<Candidate> {
        let mut replicas = relays.candidates(reading, &self.purpose);
        (replicas.iter_mut()).for_each(|it| it.is_slow |= self.is_no_help(reading, relays, it.id));
        replicas
    }

    /// Whether asking there would only add to what fills her link. It takes room to send her question while that is
    /// on its way elsewhere, or while a replica that has it may yet serve her. Nor does a stalled shard call for it.
    fn is_no_help(&self, reading: &Reading, relays: &Relays, front: RelayId) -> bool {
        let (lines, question) = (&relays.lines, self.purpose.question.as_ref());
        if lines.upload().is_some_and(|(id, _)| id.0 == front) {
            return true;
        }
        let Some(question) = question.filter(|it| it.is_called_by(front)) else {
            return false;
        };
        if lines.upload().is_some() {
            return !lines.outruns_upload(reading, front);
        }
        let mut holders = question.home.pair().into_iter().flatten();
        // A line that she has may come back to life, and a replica that has the question takes only a handshake.
        // In a crowd that would mean another queue.
        let has_hope = !lines.crowd.lasts(reading)
            && (self.attempts.iter().any(|it| !it.is_counted())
                || holders.any(|it| !question.is_called_by(it) && lines.hears(front, it)));
        let is_late = self.attempts.iter().any(|it| it.standing == Standing::Late);
        has_hope && lines.crawls(reading, front) || is_late && !self.lacks_pages(relays)
    }

    fn plan(&self, reading: &mut Reading, relays: &mut Relays, trying: &[Plan]) -> Option<Plan> {
        relays.doubts.forget_old(reading.now_ms());
        let replicas = self.candidates(reading, relays);
        let (teams, now_ms) = (relays.teams(reading, self.purpose.way)?, reading.now_ms());
        // Asking the same front again takes no dial and no upload.
        let stays_at = (self.purpose.stays_at).filter(|_| trying.is_empty());
        let again = stays_at.and_then(|front| relays.doubts.plan_at(&replicas, front, now_ms));
        again.or_else(|| relays.doubts.plan(&replicas, teams, trying, now_ms))
    }

    /// As [`Self::plan`], but after an outage the replicas that hold her question come first.
    fn next_plan(
        &mut self,
        reading: &mut Reading,
        relays: &mut Relays,
        trying: &[Plan],
    ) -> Option<Plan> {
        let usual = self.plan(reading, relays, trying)?;
        let is_free = trying.is_empty() && self.purpose.question.is_some();
        let home = (usual
            .front
            .filter(|it| is_free && self.purpose.stays_at != Some(*it)))
        .and_then(|front| {
            let replicas = self.candidates(reading, relays);
            let home = &mut self.purpose.question.as_mut()?.home;
            home.plan_after_outage(
                reading,
                (&mut relays.lines, &relays.doubts),
                &replicas,
                front,
            )
        });
        home.or(Some(usual))
    }

    /// Asks her own pair again once that has restarted. A backlog would lose its place by that.
    fn go_home(&mut self, reading: &mut Reading, relays: &mut Relays) {
        if let [only] = &self.attempts[..]
            && only.is_counted()
            && only.asking.has_passed
            && only.legs[0].following == Following::Yes
            && self.purpose.wants.fetches.is_empty()
            && let Some(question) = &mut self.purpose.question
            && let Some((plan, line)) =
                question
                    .home
                    .way_back(reading, &mut relays.lines, only.legs[0].line)
            && relays.lines.open[&line].keeps_up(self.purpose.wants.next)
        {
            question.home.note_return(reading, &mut relays.doubts);
            if self.begin(reading, relays, &plan, &[line]) {
                self.attempts[0].standing = Standing::Retired;
            }
        }
    }

    /// Moves to a better front, once that has answered. Otherwise a relay that was restarted would
    /// stay idle for hours, and a phone that asks directly would go on paying for that.
    fn review(&mut self, reading: &mut Reading, relays: &mut Relays) {
        if !matches!(&self.attempts[..], [only] if only.is_counted())
            || relays.lines.is_strained(reading)
            || !reading.clock.has_come(self.reviews.at_ms)
        {
            return;
        }
        reading.list_sources();
        reading.order.forgive(reading.now_ms());
        let plan = self.plan(reading, relays, &[]).filter(|it| it.at_ms == 0);
        let (order, suspects) = (reading.replicas(), relays.doubts.suspects(&[]));
        let place = |id| order.iter().position(|it| *it == Source::Relay(id));
        let is_better = |new: &RelayId| {
            (self.attempts[0].plan.front).is_none_or(|old| {
                self.is_displaced
                    && !(self.purpose.is_encrypted() && self.attempts[0].plan.team.contains(new))
                    && !reading.order.record(Source::Relay(*new)).0
                    && place(*new) < place(old)
                    && !suspects.contains(new)
            })
        };
        match plan.and_then(|it| it.front).filter(is_better) {
            Some(better) => {
                let Some(line) = relays.lines.prepare(reading, better) else {
                    return;
                };
                if relays.lines.open[&line].keeps_up(self.purpose.wants.next) {
                    self.attempts[0].standing = Standing::Retired;
                }
            }
            // On a slow path every dial seems slow, and the next review would dial again.
            None if relays.lines.are_keys_awaited() => return relays.lines.is_seeking = true,
            None => {}
        }
        if !self.attempts[0].is_counted() {
            (self.purpose.question.iter_mut()).for_each(|it| it.home.give_up());
        }
        let is_calm = !order.iter().any(|it| reading.order.record(*it).0);
        if is_calm && self.attempts[0].is_counted() && self.attempts[0].plan.front.is_some() {
            self.reviews.reset();
        }
        self.reviews.note_try(reading);
    }

    /// Keeps one sharing that it counts on, or several while it does not know which will serve.
    fn share(&mut self, reading: &mut Reading, relays: &mut Relays, may_share: bool) {
        let hopes = || self.attempts.iter().filter(|it| it.is_counted());
        // The subscription whose question is on its way sees to that first.
        let is_anothers = |(id, it): (_, &Upload)| self.find(id, it.sharing).is_none();
        if hopes().any(|it| it.asking.has_passed || !self.is_wanted())
            || relays.lines.upload().is_some_and(is_anothers)
        {
            return;
        }
        let mut trying = Vec::from_iter(hopes().map(|it| it.plan.clone()));
        relays.lines.is_seeking |= trying.is_empty() || self.purpose.is_encrypted();
        relays.lines.holders = (self.purpose.question.as_ref()).and_then(|it| it.home.pair());
        let stranded = self.stranded_fronts(reading, relays);
        let is_stranded = stranded > 0;
        // One after another would take too long to show that no front has enough partners.
        let tries_all = stranded > 1
            || is_stranded
                && hopes().any(|it| reading.clock.has_come(it.asking.began_ms + HEAD_START_MS));
        let is_touring = trying.is_empty()
            && !self.attempts.is_empty()
            && !is_stranded
            && relays.lines.upload().is_none()
            && !self.lacks_pages(relays);
        let tour_ms = if is_touring { self.tour.at_ms } else { 0 };
        let mut new = Vec::new();
        while reading.clock.has_come(self.retries.at_ms.max(tour_ms))
            // Planning is most of what a phone does while she waits.
            && (trying.is_empty() || tries_all || !relays.doubts.suspects(&trying).is_empty())
            && let Some(plan) = self.next_plan(reading, relays, &trying)
            && (trying.is_empty()
                // After a failed check, each suspect must be left out of one.
                || !relays.doubts.suspects(&trying).is_subset(&plan.team)
                || (tries_all && trying.iter().all(|it| it.front != plan.front)))
            && reading.clock.has_come(plan.at_ms)
            && !self.would_ask_again(reading, relays, &plan)
            && !plan.front.is_some_and(|it| self.is_no_help(reading, relays, it))
        {
            relays
                .fronts
                .extend(plan.front.map(|it| (self.purpose.index, it)));
            let asked = plan
                .front
                .map_or(Vec::from_iter(plan.team.clone()), |it| vec![it]);
            let lines = Vec::from_iter(
                asked
                    .into_iter()
                    .map(|it| relays.lines.prepare(reading, it)),
            );
            new.push(Option::<Vec<_>>::from_iter(lines).map(|lines| (plan.clone(), lines)));
            trying.push(plan);
        }
        // They go together, but for those whose dial is slow.
        let is_awaited = |plan: &Plan| {
            plan.front
                .is_some_and(|it| !relays.lines.is_slow(reading, it))
        };
        let planned = &trying[trying.len() - new.len()..];
        if !may_share
            || new
                .iter()
                .zip(planned)
                .any(|(ready, plan)| ready.is_none() && is_awaited(plan))
        {
            return;
        }
        for (plan, lines) in new.into_iter().flatten() {
            if plan
                .front
                .is_some_and(|it| self.is_no_help(reading, relays, it))
            {
                continue;
            } else if !self.begin(reading, relays, &plan, &lines) {
                return self.share(reading, relays, may_share);
            } else if is_touring {
                self.tour.note_try(reading);
            }
        }
    }

    /// In a crowd or on a full link, a front that is late with one sharing would be no sooner with another.
    fn would_ask_again(&self, reading: &Reading, relays: &Relays, plan: &Plan) -> bool {
        let follows = |it: &Attempt| it.legs.iter().all(|leg| leg.following == Following::Yes);
        self.purpose.stays_at.is_none()
            && (self.attempts.iter()).any(|it| {
                it.standing == Standing::Late && it.plan.front == plan.front && follows(it)
            })
            && (relays.lines.crowd.lasts(reading) || relays.lines.is_strained(reading))
    }

    /// Returns false if a key is lacking, which rules the plan out.
    fn begin(
        &mut self,
        reading: &mut Reading,
        relays: &mut Relays,
        plan: &Plan,
        lines: &[LineId],
    ) -> bool {
        match Asking::begin(reading, relays, &mut self.purpose, plan, lines) {
            Ok((asking, legs)) => {
                let attempt = self
                    .attempts
                    .push_mut(Attempt::new(plan.clone(), asking, legs));
                attempt.go_on(reading, relays, &mut self.purpose);
                self.is_displaced = (reading.replicas().iter())
                    .any(|it| reading.order.record(*it).0)
                    && (self.purpose.question.iter()).all(|it| it.home.has_left_for(&plan.team));
                if !self.purpose.is_encrypted() {
                    self.purpose.draw = Draw::new(reading);
                }
                self.retries.note_try(reading);
                if let Some(ahead_ms) = &mut self.ahead_ms {
                    // Its version may not have reached the replicas.
                    *ahead_ms = reading.now_ms() + PATIENT_MS / 2;
                }
                return true;
            }
            Err(Lack { line, relay }) if relay == line.0 => {
                relays.lines.fail(reading, line, Trouble::NoKey);
            }
            Err(Lack { line, relay }) => {
                // By leaving out keys, a front could otherwise choose the stand-in.
                self.purpose.stays_at = None;
                relays.doubts.not_heard(line.0, relay, reading.now_ms())
            }
        }
        false
    }

    /// Whether anyone says that a page which it wants exists.
    fn lacks_pages(&self, relays: &Relays) -> bool {
        let wants = &self.purpose.wants;
        !wants.fetches.is_empty() || relays.lines.open.values().any(|it| it.next > wants.next)
    }

    fn stranded_fronts(&self, reading: &Reading, relays: &Relays) -> usize {
        if !relays.doubts.has_quarrels() {
            return 0;
        }
        let replicas = relays.candidates(reading, &self.purpose);
        relays.teams(reading, self.purpose.way).map_or(0, |teams| {
            (relays.doubts).stranded(&replicas, teams.size(), reading.now_ms())
        })
    }
}
