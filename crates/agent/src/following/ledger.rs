//! What becomes of each alert that a desk marks. It touches neither disk nor clock.
//!
//! Only the newest version of an alert counts. So one that still waits when its correction comes is
//! never sent, and whichever order pages are read in, the last word is the same.

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::{AlertId, Kind, Variant};
use lantern_protocol::{OrganizerId, PublicKey};
use serde::{Deserialize, Serialize};

use super::rule::{Fate, Hold, Incoming, MOST_PER_HOUR, Rule};
use crate::error::{Error, Result};

const HOUR_MS: u64 = 3_600_000;
/// For each desk. Beyond that, one that matters least is forgotten.
const MOST_THREADS: usize = 2 * MOST_PER_HOUR as usize;

/// One version of a marked alert, as the phone verified it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    pub desk: OrganizerId,
    /// The desk's key at the time.
    pub device: PublicKey,
    pub id: AlertId,
    pub revision: u64,
    pub corrects: Option<AlertId>,
    pub kind: Kind,
    pub urgent: bool,
    /// As relays certified it. The desk's own clock decides nothing.
    pub published_ms: u64,
    pub expires_ms: Option<u64>,
    pub text: String,
    pub variants: Vec<Variant>,
}

/// An alert and its corrections.
#[derive(Clone, Serialize, Deserialize)]
pub struct Thread {
    pub newest: Heard,
    pub fate: Fate,
    /// It holds every later version too, until she approves one.
    pub hold: Option<Hold>,
    /// She has approved the newest version.
    pub is_approved: bool,
    /// Her alert for the last version that was passed on.
    pub copy: Option<AlertId>,
    /// When its first version was published, if that was let go without her.
    counted_ms: Option<u64>,
    earlier_text: Option<String>,
    /// The key of the newest version has been revoked, and all that waited has been stopped.
    is_stopped: bool,
}

#[derive(Default)]
pub struct Ledger {
    threads: BTreeMap<u32, Thread>,
    /// The numbers of those that have changed or gone since they were last taken.
    changed: BTreeSet<u32>,
}

impl Thread {
    pub fn is_open(&self) -> bool {
        self.fate == Fate::Open
    }

    /// Whether members have a version, or one was to go with no further word of hers.
    fn was_let_go(&self) -> bool {
        self.copy.is_some() || self.counted_ms.is_some() || self.is_approved
    }

    fn end(&mut self, fate: Fate) {
        (self.fate, self.newest.variants) = (fate, Vec::new());
    }

    pub fn describe(&self, desk_name: String) -> Incoming {
        let (it, hold) = (self.newest.clone(), self.hold.clone());
        let hold = hold.filter(|_| self.is_open());
        let why = match (self.fate, &hold) {
            (_, Some(Hold::Approval)) => "It waits for your approval.".into(),
            (_, Some(Hold::Rate)) => {
                "It waits for you, since the desk has passed your rate.".into()
            }
            (_, Some(Hold::Dropped)) => {
                "It waits for you, since you dropped an earlier version.".into()
            }
            (_, Some(Hold::Refused(why))) => format!("It waits for you, since {why}."),
            (Fate::Open, _) => "It goes as soon as the agent has caught up and can send.".into(),
            (Fate::PassedOn, _) => "It was passed on.".into(),
            (Fate::Dropped, _) => "It was dropped.".into(),
            (Fate::Expired, _) => "It expired before it could be passed on.".into(),
            (Fate::Revoked, _) => "It was stopped, since the desk's key was revoked.".into(),
            (Fate::OtherKind, _) => "Your rule leaves its kind out.".into(),
        };
        Incoming {
            desk: it.desk,
            desk_name,
            alert: it.id,
            fate: self.fate,
            hold,
            why,
            kind: it.kind,
            urgent: it.urgent,
            text: it.text,
            variants: it.variants,
            is_correction: it.corrects.is_some(),
            earlier_text: self.earlier_text.clone(),
            published_ms: it.published_ms,
            expires_ms: it.expires_ms,
            passed_on_as: self.copy,
        }
    }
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

    /// A version that comes again, or after a later one, changes nothing.
    pub fn handle_alert(&mut self, rule: &Rule, heard: Heard) {
        let known = self.find(heard.desk, heard.id);
        if known.is_some_and(|(_, it)| it.newest.revision >= heard.revision) {
            return;
        }
        let (number, earlier) = known.unzip();
        let was_let_go = earlier.is_some_and(Thread::was_let_go);
        let held = earlier.and_then(|it| it.hold.clone());
        let is_wanted = was_let_go || rule.kinds.contains(&heard.kind);
        let hold = match held.filter(|it| !matches!(it, Hold::Refused(_))) {
            _ if rule.approve => Some(Hold::Approval),
            None if is_wanted && !was_let_go && self.is_past_rate(rule, &heard) => Some(Hold::Rate),
            held => held,
        };
        let counts = is_wanted && !was_let_go && hold.is_none();
        let mut thread = Thread {
            fate: Fate::Open,
            hold,
            is_approved: false,
            copy: earlier.and_then(|it| it.copy),
            counted_ms: (earlier.and_then(|it| it.counted_ms))
                .or(counts.then_some(heard.published_ms)),
            earlier_text: (earlier.map(|it| it.newest.text.clone())).filter(|it| !it.is_empty()),
            is_stopped: false,
            newest: heard,
        };
        if !is_wanted {
            thread.end(Fate::OtherKind);
        }
        let number = number.unwrap_or_else(|| self.make_room(thread.newest.desk));
        self.threads.insert(number, thread);
        self.changed.insert(number);
    }

    /// It goes by when alerts were published, so a backlog is judged as it would have been at the time.
    fn is_past_rate(&self, rule: &Rule, heard: &Heard) -> bool {
        let counted = self.of(heard.desk).filter_map(|(_, it)| it.counted_ms);
        let near = counted.filter(|ms| ms.abs_diff(heard.published_ms) < HOUR_MS);
        near.count() >= rule.per_hour as usize
    }

    /// Returns a free number. A flood forgets neither what has gone nor what counts against the rate.
    fn make_room(&mut self, desk: OrganizerId) -> u32 {
        if self.of(desk).count() >= MOST_THREADS {
            let is_flooded = self.of(desk).filter(|it| !it.1.was_let_go()).count()
                >= MOST_THREADS - MOST_PER_HOUR as usize;
            let rank = |it: &Thread| {
                let is_spared = it.was_let_go() == is_flooded;
                (is_spared, it.is_open(), it.newest.published_ms)
            };
            let least = self.of(desk).min_by_key(|it| rank(it.1)).map(|it| it.0);
            self.forget(|number, _| Some(number) == least);
        }
        let taken = (0..).zip(self.threads.keys());
        taken.take_while(|(free, it)| free == *it).count() as u32
    }

    /// What was to go by itself is judged again. What waits for her still does.
    pub fn handle_rule(&mut self, desk: OrganizerId, rule: &Rule) {
        let is_due = |it: &Thread| it.is_open() && it.hold.is_none() && !it.is_approved;
        self.change_all(
            |it| it.newest.desk == desk && is_due(it),
            |it| {
                if it.copy.is_none() && !rule.kinds.contains(&it.newest.kind) {
                    it.counted_ms = None;
                    it.end(Fate::OtherKind);
                } else if rule.approve {
                    it.hold = Some(Hold::Approval);
                }
            },
        );
    }

    pub fn handle_time(&mut self, now_ms: u64) {
        let has_expired = |it: &Thread| it.newest.expires_ms.is_some_and(|ms| ms <= now_ms);
        self.change_all(
            |it| it.is_open() && has_expired(it),
            |it| it.end(Fate::Expired),
        );
    }

    /// The threads whose newest version has a key that `key_of` no longer gives for its desk.
    pub fn revoked(&self, key_of: impl Fn(OrganizerId) -> Option<PublicKey>) -> Vec<u32> {
        let is_revoked =
            |it: &Thread| !it.is_stopped && key_of(it.newest.desk) != Some(it.newest.device);
        let revoked = self.threads.iter().filter(|it| is_revoked(it.1));
        revoked.map(|it| *it.0).collect()
    }

    /// For one that is revoked, once its copy has been stopped.
    pub fn stop(&mut self, number: u32) {
        self.change(number, |it| {
            it.is_stopped = true;
            if it.is_open() {
                it.end(Fate::Revoked);
            }
        });
    }

    /// Those that are to go with no further word of hers: the urgent first, and then as they were published.
    pub fn due(&self) -> Vec<u32> {
        let due = (self.threads.iter()).filter(|(_, it)| it.is_open() && it.hold.is_none());
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|(_, it)| (!it.newest.urgent, it.newest.published_ms));
        due.into_iter().map(|it| *it.0).collect()
    }

    /// From here on, only the outbox has its text.
    pub fn handle_passed(&mut self, number: u32, copy: AlertId) {
        self.change(number, |it| {
            (it.copy, it.newest.text, it.earlier_text) = (Some(copy), String::new(), None);
            it.end(Fate::PassedOn);
        });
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
        self.change(number, |it| (it.hold, it.is_approved) = (None, true));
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
