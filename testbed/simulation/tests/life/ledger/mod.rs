//! The oracle: what each organizer has confirmed, and from that alone, what each phone must and may show.
//!
//! It uses nothing of the product. An agent's word that something is saved can only add to what is owed.

mod following;
mod names;

use std::collections::{BTreeMap, BTreeSet};

pub use following::{Decided, Fact, Follower, Wait};
pub use names::{Names, Thing};

/// One entry of a roster. No two share a number, whatever becomes of their ids.
pub type Who = usize;
pub type Roster = BTreeMap<Who, Entry>;

/// A column that was offered when sending stopped is in a page of the next round at the latest.
const OFFERED_MS: u64 = 2 * lantern_simulation::ROUND_MS;

#[derive(Clone, PartialEq)]
pub struct Entry {
    pub id: String,
    pub name: String,
    pub group: &'static str,
    pub code: u32,
    /// `None` if the roster has no language for her.
    pub reads_spanish: Option<bool>,
    /// The staff are those who have no cooperative.
    pub is_staff: bool,
    /// A number that no other enrolment has.
    pub enrolment: Option<usize>,
    /// Her last, even if it has been cut off. Most people's are not played.
    pub phone: Option<usize>,
    pub opted_out: bool,
    /// The organizer whose agent this is, if it follows her.
    pub follower: Option<usize>,
}

#[derive(Clone, Debug)]
pub enum Aim {
    Everyone,
    Group(&'static str),
    These(BTreeSet<Who>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Kind {
    #[default]
    Safety,
    Eviction,
    Vote,
}

/// A version's texts besides the main one. Each is the main one with an ending.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Others {
    #[default]
    None,
    Spanish,
    /// That, and one for those who have no language.
    SpanishAndBlank,
    Staff,
}

/// An alert, or an edit or correction of one. Its text begins with `#` and its writer's version's index.
#[derive(Default)]
pub struct Version {
    pub organizer: usize,
    /// The index of the first version.
    pub series: usize,
    /// The last of a series is the right one. Her own correction of a copy ranks just after that copy.
    pub rank: (usize, usize),
    pub text: String,
    pub others: Others,
    pub kind: Kind,
    pub written_ms: u64,
    /// Both are its expiry, unless it is the copy of a correction.
    pub due_until_ms: u64,
    pub may_go_until_ms: u64,
    /// For a merged one, what may follow each person's text. There is a choice only after a correction that
    /// was stopped on its way.
    pub values: Option<BTreeMap<Who, BTreeSet<String>>>,
    /// Whom it will be for, if it was scheduled.
    pub aim: Option<Aim>,
    /// It is one for followers to pass on.
    pub is_marked: bool,
    /// It is a correction for everyone, whoever had the alert.
    pub is_wider: bool,
    /// The desk's version that it passes on.
    pub copy_of: Option<usize>,
    pub is_waiting: bool,
    /// It was cancelled, replaced, or forgotten in a restore.
    pub stopped_ms: Option<u64>,
    pub is_cancelled: bool,
    /// It has ended, and its agent said that nobody can have it.
    pub never_went: bool,
    /// The same, and no restore has forgotten that, so it counts for nothing.
    pub is_void: bool,
    pub is_forgotten: bool,
    forgotten_ms: Option<u64>,
    /// It has come back from a backup.
    pub is_restored: bool,
    /// It waits in the backup, and the lost computer had started it.
    pub went_unrecorded: bool,
    pub claims: BTreeMap<Who, Claim>,
}

#[derive(Default)]
pub struct Claim {
    id: String,
    /// Of her text.
    ending: &'static str,
    /// Each with when it was cut off, or `u64::MAX`.
    phones: BTreeMap<usize, u64>,
    /// Nothing has stopped it for her.
    is_due: bool,
    saved_ms: Option<u64>,
    /// The agent may have no record of it, so no correction need follow.
    is_dropped: bool,
    /// It is a correction, and she has not been cut off since the alert.
    follows_earlier: bool,
}

/// What an organizer's computer knew when it was backed up.
#[derive(Clone)]
pub struct Backup {
    pub roster: Roster,
    pub names: Names,
    versions: usize,
    void: BTreeSet<usize>,
    waiting: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Ledger {
    pub rosters: BTreeMap<usize, Roster>,
    pub versions: Vec<Version>,
    /// The organizers who follow the desk.
    pub followers: BTreeMap<usize, Follower>,
    names: BTreeMap<usize, Names>,
    /// By phone and version.
    pub announced: BTreeSet<(usize, usize)>,
    in_doubt: BTreeSet<usize>,
    /// By phone and organizer.
    left: BTreeSet<(usize, usize)>,
}

impl Entry {
    /// What a merged text ends with.
    pub fn values(&self) -> BTreeSet<String> {
        [format!(" {}, your code is {}", self.name, self.code)].into()
    }

    fn is_in(&self, who: Who, aim: &Aim) -> bool {
        match aim {
            Aim::Everyone => true,
            Aim::Group(group) => self.group == *group,
            Aim::These(people) => people.contains(&who),
        }
    }
}

impl Others {
    pub const IN_SPANISH: &str = " (in Spanish)";
    pub const PRIVATE: &str = " (private)";

    /// Only languages leave the desk.
    pub fn passed_on(self) -> Self {
        match self {
            Self::Spanish | Self::SpanishAndBlank => Self::Spanish,
            Self::None | Self::Staff => Self::None,
        }
    }

    fn ending(self, entry: &Entry) -> &'static str {
        match (self, entry.reads_spanish) {
            (Self::Spanish | Self::SpanishAndBlank, Some(true)) => Self::IN_SPANISH,
            (Self::SpanishAndBlank, None) => Self::PRIVATE,
            (Self::Staff, _) if entry.is_staff => Self::PRIVATE,
            _ => "",
        }
    }
}

impl Claim {
    /// She has it or will get it, and the agent knows that.
    fn is_sure(&self) -> bool {
        !self.is_dropped && (self.is_due || self.saved_ms.is_some())
    }
}

impl Version {
    pub fn new(
        organizer: usize,
        (series, index): (usize, usize),
        text: String,
        now_ms: u64,
    ) -> Self {
        Self {
            organizer,
            series,
            rank: (index, 0),
            text,
            written_ms: now_ms,
            due_until_ms: u64::MAX,
            may_go_until_ms: u64::MAX,
            ..Self::default()
        }
    }

    pub fn stop(&mut self, now_ms: u64) {
        self.stopped_ms.get_or_insert(now_ms);
        self.is_waiting = false;
        self.owe_no_more();
    }

    fn owe_no_more(&mut self) {
        (self.claims.values_mut()).for_each(|it| (it.is_due, it.follows_earlier) = (false, false));
    }

    fn claim(&mut self, who: Who, entry: &Entry) -> &mut Claim {
        let claim = self.claims.entry(who).or_default();
        claim.id.clone_from(&entry.id);
        claim.ending = self.others.ending(entry);
        claim.phones.extend(entry.phone.map(|it| (it, u64::MAX)));
        claim
    }

    fn reads(&self, who: Who, text: &str) -> bool {
        let rest = text.strip_prefix(&(self.text.clone() + self.claims[&who].ending));
        match &self.values {
            None => rest == Some(""),
            Some(all) => rest
                .zip(all.get(&who))
                .is_some_and(|(rest, hers)| hers.contains(rest)),
        }
    }
}

impl Ledger {
    pub fn roster(&mut self, organizer: usize) -> &mut Roster {
        self.rosters.entry(organizer).or_default()
    }

    pub fn names(&mut self, organizer: usize) -> &mut Names {
        self.names.entry(organizer).or_default()
    }

    /// Those who have enrolled.
    pub fn audience(&self, organizer: usize, aim: &Aim) -> impl Iterator<Item = (Who, &Entry)> {
        let all = self.rosters[&organizer].iter().map(|it| (*it.0, it.1));
        all.filter(|(who, it)| it.enrolment.is_some() && it.is_in(*who, aim))
    }

    pub fn todays_values(&self, organizer: usize) -> BTreeMap<Who, BTreeSet<String>> {
        self.rosters[&organizer]
            .iter()
            .map(|it| (*it.0, it.1.values()))
            .collect()
    }

    /// Each person's newest confirmed values. Those of a cancelled correction count only if it reached someone.
    pub fn confirmed_values(&self, series: usize) -> BTreeMap<Who, BTreeSet<String>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for version in self
            .series(series)
            .map(|it| it.1)
            .filter(|it| !it.is_forgotten && (!it.is_void || it.aim.is_some()))
        {
            let is_saved = version.claims.values().any(|it| it.saved_ms.is_some());
            let may_be_void = version.stopped_ms.is_some() && version.aim.is_none() && !is_saved;
            for (who, values) in version.values.iter().flatten() {
                let hers = all.entry(*who).or_default();
                if !version.is_cancelled
                    && !may_be_void
                    && (version.aim.is_some() || version.claims.contains_key(who))
                {
                    hers.clear();
                }
                hers.extend(values.iter().cloned());
            }
        }
        all
    }

    pub fn series(&self, series: usize) -> impl Iterator<Item = (usize, &Version)> {
        (self.versions.iter().enumerate()).filter(move |it| it.1.series == series)
    }

    /// Whether anyone is sure to get this version, or to have it.
    pub fn is_needed(&self, index: usize) -> bool {
        let version = &self.versions[index];
        let aim = version.aim.as_ref().filter(|_| version.is_waiting);
        aim.is_some_and(|it| self.audience(version.organizer, it).next().is_some())
            || version.claims.values().any(Claim::is_sure)
    }

    /// What has expired is owed only to those for whom it is saved.
    pub fn expire(&mut self, now_ms: u64) {
        let expired = (self.versions.iter_mut()).filter(|it| it.due_until_ms <= now_ms);
        expired.for_each(Version::owe_no_more);
    }

    /// It is for those who are in the audience now.
    pub fn start(&mut self, version: usize, aim: &Aim) {
        let audience = self.audience(self.versions[version].organizer, aim);
        let audience = Vec::from_iter(audience.map(|(who, it)| (who, it.clone())));
        let version = &mut self.versions[version];
        version.is_waiting = false;
        for (who, entry) in &audience {
            let claim = version.claim(*who, entry);
            (claim.is_due, claim.is_dropped) = (true, false);
        }
    }

    /// It is for those who may have an earlier version or are due one, and takes the place of what is unsent.
    pub fn correct(&mut self, index: usize, now_ms: u64) {
        let organizer = self.versions[index].organizer;
        for earlier in self.before(index) {
            if self.in_doubt.contains(&earlier) {
                self.doubt(earlier);
            }
            let [earlier, new] = self.versions.get_disjoint_mut([earlier, index]).unwrap();
            for (who, had) in earlier.claims.iter().filter(|_| !earlier.is_void) {
                let entry = self.rosters[&organizer].get(who);
                if let Some(entry) = entry.filter(|it| it.enrolment.is_some()) {
                    let is_kept = !earlier.is_forgotten && !had.is_dropped;
                    let claim = new.claim(*who, entry);
                    claim.is_due |= is_kept && (had.is_due || had.saved_ms.is_some());
                    claim.follows_earlier |= is_kept;
                }
            }
            earlier.stop(now_ms);
        }
    }

    /// A restored agent cannot know that this scheduled version never went, so a correction may go to its audience.
    pub fn doubt(&mut self, index: usize) {
        self.in_doubt.insert(index);
        if let Some(aim) = self.versions[index].aim.clone() {
            self.allow(index, &aim);
            (self.versions[index].claims.values_mut()).for_each(|it| it.is_dropped = true);
        }
    }

    /// It may go to those who are in the audience now, but need not.
    fn allow(&mut self, index: usize, aim: &Aim) {
        let audience = self.audience(self.versions[index].organizer, aim);
        for (who, entry) in Vec::from_iter(audience.map(|(who, it)| (who, it.clone()))) {
            self.versions[index].claim(who, &entry);
        }
    }

    /// The versions of its series that were written before it.
    pub fn before(&self, index: usize) -> Vec<usize> {
        let rank = |index: usize| self.versions[index].rank;
        let series = self.series(self.versions[index].series).map(|it| it.0);
        series.filter(|it| rank(*it) < rank(index)).collect()
    }

    /// That organizer's version with the text of `original`.
    pub fn sent_by(&self, organizer: usize, original: usize) -> Option<usize> {
        let mut hers = (self.versions.iter().enumerate()).filter(|it| it.1.organizer == organizer);
        hers.find(|it| it.1.copy_of.unwrap_or(it.0) == original)
            .map(|it| it.0)
    }

    /// What is still to go reaches her on this phone, in place of any other.
    pub fn enrol(
        &mut self,
        (organizer, who): (usize, Who),
        (phone, enrolment): (usize, usize),
        now_ms: u64,
    ) {
        let entry = self.roster(organizer).get_mut(&who).unwrap();
        (entry.phone, entry.enrolment) = (Some(phone), Some(enrolment));
        for claim in self.claims_of(who) {
            (claim.phones.values_mut()).for_each(|it| *it = now_ms.min(*it));
            claim.phones.insert(phone, u64::MAX);
        }
    }

    /// Her phone is to get nothing more.
    pub fn cut_off(&mut self, (organizer, who): (usize, Who), now_ms: u64) {
        (self.roster(organizer).entry(who)).and_modify(|it| it.enrolment = None);
        for claim in self.claims_of(who) {
            (claim.is_due, claim.follows_earlier) = (false, false);
            claim.is_dropped = true;
            (claim.phones.values_mut()).for_each(|it| *it = now_ms.min(*it));
        }
    }

    /// The phone has erased its secrets, so it is owed nothing.
    pub fn leave(&mut self, phone: usize, organizer: usize) {
        self.left.insert((phone, organizer));
    }

    pub fn back_up(&self, organizer: usize) -> Backup {
        let versions = self.versions.iter().enumerate();
        let waiting = versions.filter(|it| it.1.organizer == organizer && it.1.is_waiting);
        let void = (0..self.versions.len()).filter(|it| self.versions[*it].is_void);
        Backup {
            names: self.names[&organizer].clone(),
            void: void.collect(),
            roster: self.rosters[&organizer].clone(),
            versions: self.versions.len(),
            waiting: waiting.map(|it| it.0).collect(),
        }
    }

    /// Later alerts and enrolments are forgotten, and what was scheduled then starts again.
    pub fn restore(&mut self, organizer: usize, backup: &Backup, now_ms: u64) {
        for (index, version) in self.versions.iter_mut().enumerate() {
            if version.organizer == organizer {
                (version.is_restored, version.is_void) = (true, backup.void.contains(&index));
            }
            if version.organizer == organizer && index >= backup.versions {
                version.is_forgotten = true;
                version.forgotten_ms.get_or_insert(now_ms);
                version.stop(now_ms);
            } else if backup.waiting.contains(&index) && version.stopped_ms.is_none() {
                version.went_unrecorded |= !version.is_waiting;
                version.is_waiting = true;
                version.claims.values_mut().for_each(|it| it.is_due = false);
            }
            // The agent no longer knows whom it has reached since.
            if backup.waiting.contains(&index) {
                version
                    .claims
                    .values_mut()
                    .for_each(|it| it.is_dropped = true);
            }
        }
        (self.followers.entry(organizer)).and_modify(|it| it.decided.approved.clear());
        for (who, entry) in self.rosters[&organizer].clone() {
            if backup.roster.get(&who).and_then(|it| it.enrolment) != entry.enrolment {
                self.cut_off((organizer, who), now_ms);
            }
        }
    }

    pub fn hear_saved(&mut self, version: usize, id: &str, now_ms: u64) -> Result<(), String> {
        let mut claims = self.versions[version].claims.values_mut();
        let claim = claims.rfind(|it| it.id == id);
        claim
            .ok_or(format!("#{version} is saved for {id}, whom it is not for"))?
            .saved_ms
            .get_or_insert(now_ms);
        Ok(())
    }

    /// Returns which version it is.
    pub fn judge(
        &self,
        phone: usize,
        (organizer, text): (usize, &str),
        published_ms: u64,
    ) -> Result<usize, String> {
        let breach = |what| format!("phone {phone} has \"{}\", {what}", shortened(text));
        let index = number_in(text).and_then(|it| self.sent_by(organizer, it));
        let version = index.map(|it| &self.versions[it]);
        let version = version.ok_or_else(|| breach("which its organizer never sent"))?;
        let mut claims = version.claims.iter();
        let hers = claims.find_map(|(who, it)| Some((*who, *it.phones.get(&phone)?)));
        let (who, cut_off_ms) = hers.ok_or_else(|| breach("which was not for her"))?;
        let stopped_ms = version.stopped_ms.unwrap_or(u64::MAX);
        match published_ms.saturating_sub(OFFERED_MS) {
            _ if !version.reads(who, text) => Err(breach("which is not her text")),
            _ if version.never_went => Err(breach("which was said to have reached nobody")),
            ms if ms > version.may_go_until_ms => Err(breach("which went after it had expired")),
            ms if ms > cut_off_ms => Err(breach("which went after she was cut off")),
            ms if ms > stopped_ms => Err(breach("which went after it was stopped")),
            _ => Ok(index.unwrap()),
        }
    }

    pub fn announce(&mut self, phone: usize, version: usize) -> Result<(), String> {
        match self.announced.insert((phone, version)) {
            _ if self
                .left
                .contains(&(phone, self.versions[version].organizer)) =>
            {
                Err(format!(
                    "phone {phone} announces #{version} after she has left"
                ))
            }
            true => Ok(()),
            false => Err(format!("phone {phone} announces #{version} twice")),
        }
    }

    /// Each version that one of these phones must have, given the versions that each has.
    pub fn debts(&self, inboxes: &BTreeSet<(usize, usize)>) -> Vec<(usize, Vec<usize>)> {
        let mut debts = Vec::new();
        for (index, version) in self.versions.iter().enumerate() {
            for claim in version.claims.values() {
                let phones = Vec::from_iter(claim.phones.keys().copied());
                let has = |version| phones.iter().any(|it| inboxes.contains(&(*it, version)));
                // An agent cannot know who has a version that it had lost before it wrote this one.
                let is_known = |it: &usize| {
                    self.versions[*it]
                        .forgotten_ms
                        .is_none_or(|ms| ms > version.written_ms)
                };
                let has_earlier = self.before(index).into_iter().filter(is_known).any(has);
                let has_left = phones
                    .iter()
                    .any(|it| self.left.contains(&(*it, version.organizer)));
                let is_owed = claim.is_due
                    || claim.saved_ms.is_some()
                    || (claim.follows_earlier && has_earlier);
                if is_owed && !has_left && !phones.is_empty() {
                    debts.push((index, phones));
                }
            }
        }
        debts
    }

    /// Each such version, with the phone and when it was saved. Those who have had several phones are left out.
    pub fn saved_and_unannounced(&self) -> Vec<(usize, usize, u64)> {
        let mut all = Vec::new();
        for (index, version) in self.versions.iter().enumerate() {
            for claim in version.claims.values().filter(|it| it.phones.len() == 1) {
                let phone = *claim.phones.keys().next().unwrap();
                if !self.announced.contains(&(phone, index))
                    && !self.left.contains(&(phone, version.organizer))
                {
                    all.extend(claim.saved_ms.map(|ms| (index, phone, ms)));
                }
            }
        }
        all
    }

    /// It grows with all that is saved or announced.
    pub fn progress(&self) -> usize {
        let claims = self.versions.iter().flat_map(|it| it.claims.values());
        claims.filter(|it| it.saved_ms.is_some()).count() + self.announced.len()
    }

    fn claims_of(&mut self, who: Who) -> impl Iterator<Item = &mut Claim> {
        (self.versions.iter_mut()).filter_map(move |it| it.claims.get_mut(&who))
    }
}

pub fn number_in(text: &str) -> Option<usize> {
    text.split([' ', '#']).nth(1)?.parse().ok()
}

fn shortened(text: &str) -> String {
    match text.len() {
        ..60 => text.into(),
        bytes => format!("{}...{}", &text[..12], &text[bytes - 40..]),
    }
}
