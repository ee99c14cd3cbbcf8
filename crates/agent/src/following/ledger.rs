//! The alerts that desks have marked, and the rate that each desk's share. It touches neither disk nor clock.
//!
//! A backlog is read newest first, so alerts are judged only once it is all read, and the rate is given out
//! in the order of publication. Only a live warning goes ahead of that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lantern_notification::AlertId;
use lantern_protocol::{OrganizerId, PublicKey};

use super::rule::{Fate, Hold, MOST_PER_HOUR, Rule};
use super::thread::{Facts, Heard, Thread};
use crate::error::{Error, Result};
use crate::outbox::copies::Copies;

const HOUR_MS: u64 = 3_600_000;
/// For each desk. Beyond that, one that matters least is forgotten.
const MOST_THREADS: usize = 2 * MOST_PER_HOUR as usize;
/// The newest pages are read first, so no correction of so young an alert lies unread for long.
const FRESH_MS: u64 = 60_000;
/// How long such an alert waits for a backlog, if it was published before the agent came back.
const PATIENCE_MS: u64 = 5_000;

#[derive(Default)]
pub struct Ledger {
    threads: BTreeMap<u32, Thread>,
    /// The numbers of those that have changed or gone since they were last taken.
    changed: BTreeSet<u32>,
}

/// How far the agent has read.
#[derive(Clone, Copy, PartialEq)]
pub enum Read {
    All,
    /// The newest pages. It has been reading them as they come since this time.
    Newest {
        since_ms: u64,
    },
}

impl Ledger {
    pub fn new(threads: impl IntoIterator<Item = (u32, Thread)>) -> Self {
        Self {
            threads: threads.into_iter().collect(),
            changed: BTreeSet::new(),
        }
    }

    pub fn threads(&self) -> &BTreeMap<u32, Thread> {
        &self.threads
    }

    pub fn take_changed(&mut self) -> BTreeSet<u32> {
        std::mem::take(&mut self.changed)
    }

    pub fn handle_alert(&mut self, rule: &Rule, heard: Heard) {
        if let Some((number, _)) = self.find(heard.desk, heard.id) {
            return self.change(number, |it| it.hear(rule, heard));
        }
        let number = self.make_room(heard.desk, rule);
        self.threads.insert(number, Thread::new(rule, heard));
        self.changed.insert(number);
    }

    /// Of those that have yet to be judged by the rate, the ones that so many came before within an hour.
    pub fn past_rate(&self, desk: OrganizerId, rule: &Rule) -> BTreeSet<u32> {
        let claim = |(number, it): (u32, &Thread)| {
            let ms = it.counted_ms.or_else(|| it.claim_ms(rule))?;
            Some((ms, it.counted_ms.is_none(), number))
        };
        let mut claims = Vec::from_iter(self.of(desk).filter_map(claim));
        claims.sort_unstable();
        let (mut hour, mut past) = (VecDeque::new(), BTreeSet::new());
        for (ms, is_new, number) in claims {
            while hour.pop_front_if(|first| *first + HOUR_MS <= ms).is_some() {}
            match is_new && hour.len() >= rule.per_hour as usize {
                true => _ = past.insert(number),
                false => hour.push_back(ms),
            }
        }
        past
    }

    /// Returns a free number. A flood forgets neither what has gone, nor what is within the rate, nor a drop.
    fn make_room(&mut self, desk: OrganizerId, rule: &Rule) -> u32 {
        if self.of(desk).count() >= MOST_THREADS {
            let past = self.past_rate(desk, rule);
            let matters = |&(number, it): &(u32, &Thread)| {
                let is_within = it.claim_ms(rule).is_some() && !past.contains(&number);
                it.was_let_go() || it.fate == Fate::Dropped || is_within
            };
            let others = self.of(desk).filter(|it| !matters(it)).count();
            let is_flooded = others >= MOST_THREADS - MOST_PER_HOUR as usize;
            let rank = |it: &(u32, &Thread)| {
                let is_spared = matters(it) == is_flooded;
                (is_spared, it.1.is_open(), it.1.newest.published_ms)
            };
            let least = self.of(desk).min_by_key(rank).map(|it| it.0);
            self.forget(|number, _| Some(number) == least);
        }
        let taken = (0..).zip(self.threads.keys());
        taken.take_while(|(free, it)| free == *it).count() as u32
    }

    /// All that is open is judged again. Nothing that waits for her is released by that.
    pub fn handle_rule(&mut self) {
        (self.threads.values_mut()).for_each(|it| it.is_judged = false);
    }

    /// What was to go may have been cancelled since, so her approval of it no longer counts.
    pub fn handle_restore(&mut self) {
        self.handle_rule();
        self.change_all(Thread::is_due, |it| it.is_approved = false);
    }

    /// The threads that are to be judged now: the urgent first, and then as they were published.
    pub fn choose(&mut self, read: Read, now_ms: u64, can_send: bool) -> Vec<u32> {
        let mut chosen = Vec::new();
        for (number, it) in self.threads.iter_mut().filter(|it| it.1.is_open()) {
            let (seen_ms, published_ms) =
                (*it.seen_ms.get_or_insert(now_ms), it.newest.published_ms);
            let has_expired = it.newest.expires_ms.is_some_and(|ms| ms <= now_ms);
            let is_chosen = match read {
                Read::Newest { since_ms } if !it.is_approved && it.is_due() => {
                    let has_waited = published_ms >= since_ms || seen_ms + PATIENCE_MS <= now_ms;
                    can_send && now_ms < published_ms + FRESH_MS && (has_waited || it.was_let_go())
                }
                Read::Newest { .. } if !it.is_approved => it.is_judged && has_expired,
                _ => !it.is_judged || has_expired || (can_send && it.is_due()),
            };
            chosen.extend(is_chosen.then_some((!it.newest.urgent, published_ms, *number)));
        }
        chosen.sort_unstable();
        chosen.into_iter().map(|it| it.2).collect()
    }

    /// Returns whether it is to go. Unread pages may tell otherwise, so until they are read a thread that
    /// is due is neither held nor ended.
    pub fn judge(&mut self, number: u32, facts: &Facts, read: Read, is_past_rate: bool) -> bool {
        let (before, rule) = (&self.threads[&number], facts.rule);
        let is_final = read == Read::All || before.is_approved || !before.is_due();
        // Those that are read first are the latest, so they count here too.
        let is_crowded = |ms| {
            let counted = self.of(before.newest.desk).filter_map(|it| it.1.counted_ms);
            counted.filter(|it| it + HOUR_MS > ms).count() >= rule.per_hour as usize
        };
        let is_crowded = !is_final && before.claim_ms(rule).is_some_and(is_crowded);
        let mut after = before.clone();
        after.judge(facts, is_past_rate || is_crowded);
        after.is_judged = is_final;
        let is_due = after.is_due();
        if is_final || is_due {
            let is_same =
                before.is_judged && (before.fate, &before.hold) == (after.fate, &after.hold);
            self.changed.extend((!is_same).then_some(number));
            self.threads.insert(number, after);
        }
        is_due
    }

    /// The threads whose newest version has a key that `key_of` no longer gives for its desk.
    pub fn revoked(&self, key_of: impl Fn(OrganizerId) -> Option<PublicKey>) -> Vec<u32> {
        let is_revoked =
            |it: &Thread| !it.is_stopped && key_of(it.newest.desk) != Some(it.newest.device);
        let revoked = self.threads.iter().filter(|it| is_revoked(it.1));
        revoked.map(|it| *it.0).collect()
    }

    /// For one that is revoked, once any copy that was open has been stopped.
    pub fn stop(&mut self, number: u32, had_open_copy: bool) {
        self.change(number, |it| {
            it.is_stopped = true;
            it.was_copy_stopped |= had_open_copy;
            if it.is_open() {
                it.end(Fate::Revoked);
            }
        });
    }

    pub fn handle_passed(&mut self, number: u32, copy: AlertId) {
        self.change(number, |it| it.pass(copy));
    }

    pub fn handle_erasure(&mut self, number: u32, copies: Copies) {
        self.change(number, |it| it.erased = Some(copies));
    }

    /// For those that have ended. A drop is remembered for good, without its text.
    pub fn handle_time(&mut self, texts_before_ms: u64, threads_before_ms: u64) {
        let is_older = |it: &Thread, ms| !it.is_open() && it.newest.published_ms < ms;
        self.change_all(
            |it| is_older(it, texts_before_ms) && it.has_texts(),
            Thread::erase_texts,
        );
        self.forget(|_, it| is_older(it, threads_before_ms) && it.hold != Some(Hold::Dropped));
    }

    pub fn handle_refusal(&mut self, number: u32, why: String) {
        self.change(number, |it| it.hold = Some(Hold::Refused(why)));
    }

    /// The thread that she means to decide. She must have seen its newest version.
    pub fn to_decide(&self, desk: OrganizerId, id: AlertId) -> Result<u32> {
        let (number, thread) = self.find(desk, id).ok_or(Error::UnknownAlert)?;
        let newest = thread.newest.id;
        Err(Error::Conflict(match () {
            () if newest != id => {
                format!(
                    "the desk has corrected that alert, and it is now {newest}; look at it again first"
                )
            }
            () if !thread.is_open() => {
                let why = thread.describe(String::new()).why;
                format!("that alert no longer waits. {}", why.trim_end_matches('.'))
            }
            () => return Ok(number),
        }))
    }

    pub fn approve(&mut self, number: u32) {
        self.change(number, Thread::approve);
    }

    pub fn drop(&mut self, number: u32) {
        self.change(number, |it| {
            (it.hold, it.is_approved) = (Some(Hold::Dropped), false);
            it.end(Fate::Dropped);
        });
    }

    pub fn forget(&mut self, is_gone: impl Fn(u32, &Thread) -> bool) {
        let gone = self
            .threads
            .extract_if(.., |number, it| is_gone(*number, it));
        self.changed.extend(gone.map(|it| it.0));
    }

    pub fn of(&self, desk: OrganizerId) -> impl Iterator<Item = (u32, &Thread)> {
        let all = self.threads.iter().map(|(number, it)| (*number, it));
        all.filter(move |(_, it)| it.newest.desk == desk)
    }

    fn find(&self, desk: OrganizerId, id: AlertId) -> Option<(u32, &Thread)> {
        (self.of(desk)).find(|(_, it)| it.newest.id.stem() == id.stem())
    }

    fn change(&mut self, number: u32, how: impl FnOnce(&mut Thread)) {
        self.threads.get_mut(&number).map(how);
        self.changed.insert(number);
    }

    fn change_all(&mut self, is_chosen: impl Fn(&Thread) -> bool, how: impl Fn(&mut Thread)) {
        for (number, thread) in self.threads.iter_mut().filter(|it| is_chosen(it.1)) {
            how(thread);
            self.changed.insert(*number);
        }
    }
}
