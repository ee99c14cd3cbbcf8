//! What leaves the desk, and what each follower may and must do with it: the rules of docs/passing-on.md.
//!
//! The ledger does not see pages, so it knows some facts only as sure or as possible. What is owed follows
//! from the sure ones, and what is forbidden from the impossible ones.

use std::collections::BTreeSet;

use super::{Aim, Claim, Kind, Ledger, Others, Version};

/// A warning that is younger need not wait for a backlog.
const LIVE_MS: u64 = 60_000;

/// Her rule and her decisions. Versions are the desk's.
#[derive(Debug)]
pub struct Follower {
    pub kinds: Vec<Kind>,
    pub aim: Aim,
    pub approves_each: bool,
    pub per_hour: usize,
    pub decided: Decided,
}

#[derive(Debug, Default)]
pub struct Decided {
    /// Since her last restore.
    pub approved: BTreeSet<usize>,
    /// She dropped them, or cancelled their copies.
    pub stopped: BTreeSet<usize>,
    /// When she last confirmed the review of a restore.
    pub reviewed_ms: Option<u64>,
    /// Her rule's group has been empty.
    pub had_nobody: bool,
    /// The series that a restored agent has passed on while it may have known of nobody who had them.
    pub unrecorded: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wait {
    Approval,
    Rate,
    Dropped,
    Refused,
    Review,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    Impossible,
    Possible,
    Sure,
}

impl Ledger {
    /// Whether a follower may hold a marked version, which marks every correction.
    pub fn inherits_mark(&self, series: usize) -> Fact {
        let versions = self.series(series).map(|it| it.1);
        let marked = versions.filter(|it| it.is_marked && !it.is_forgotten && !it.is_void);
        let facts = marked.map(|version| {
            let followers = self.followers.keys();
            let mut claims = followers.filter_map(|it| self.claim_of_follower(*it, version));
            match () {
                () if claims.clone().any(Claim::is_sure) => Fact::Sure,
                () if claims.next().is_some() || version.is_restored => Fact::Possible,
                () => Fact::Impossible,
            }
        });
        facts.max().unwrap_or(Fact::Impossible)
    }

    /// Whether the desk may be unable to tell that, so that it refuses a correction with no mark.
    pub fn may_doubt_mark(&self, series: usize) -> bool {
        let is_saved = |version: &Version| {
            let followers = self.followers.keys();
            let mut claims = followers.filter_map(|it| self.claim_of_follower(*it, version));
            claims.any(|it| it.is_sure() && it.saved_ms.is_some())
        };
        let mut versions = self.series(series).map(|it| it.1);
        self.inherits_mark(series) != Fact::Impossible
            && !versions.any(|it| it.is_marked && !it.is_restored && is_saved(it))
    }

    /// Her agent shows her this text of the desk's.
    pub fn judge_incoming(&self, follower: usize, text: &str) -> Result<usize, String> {
        let is_hers = |it: &usize| {
            let version = &self.versions[*it];
            let rest = text.strip_prefix(&version.text);
            self.may_get(follower, version) && matches!(rest, Some("" | Others::IN_SPANISH))
        };
        let breach = format!("organizer {follower} can read \"{text:.40}\", which is private");
        super::number_in(text).filter(is_hers).ok_or(breach)
    }

    pub fn judge_wait(&self, follower: usize, original: usize, wait: Wait) -> Result<(), String> {
        let (rule, source) = (&self.followers[&follower], &self.versions[original]);
        let is_new = self.is_with_members(follower, source.series) != Fact::Sure;
        let decided = &rule.decided;
        let is_right = match wait {
            Wait::Approval => rule.approves_each,
            Wait::Rate => is_new && self.is_over_rate(follower, source.series) != Fact::Impossible,
            Wait::Dropped => (self.series(source.series)).any(|it| decided.stopped.contains(&it.0)),
            Wait::Refused => decided.had_nobody,
            Wait::Review => is_new && decided.reviewed_ms >= Some(source.written_ms),
        };
        let breach = format!("organizer {follower} holds #{original} wrongly, for {wait:?}");
        is_right.then_some(()).ok_or(breach)
    }

    /// Her agent has made its copy, or has made it again after a restore. Returns the copy's index.
    pub fn pass_on(
        &mut self,
        (follower, original): (usize, usize),
        (made_ms, now_ms): (u64, u64),
    ) -> Result<usize, String> {
        if let Some(breach) = self.forbids_copy(follower, original, made_ms) {
            return Err(format!(
                "organizer {follower} passes on #{original}, {breach}"
            ));
        }
        let source = &self.versions[original];
        let with_members = self.is_with_members(follower, source.series);
        let reviewed_ms = self.followers[&follower].decided.reviewed_ms;
        // The lost computer may have sent a version to her rule's group.
        let is_unrecorded = with_members != Fact::Sure
            && (self.may_have_come(follower, source.series))
                .any(|it| reviewed_ms >= Some(it.1.written_ms));
        let unrecorded = &mut self
            .followers
            .get_mut(&follower)
            .unwrap()
            .decided
            .unrecorded;
        unrecorded.extend(is_unrecorded.then_some(source.series));
        let may_be_with_group = unrecorded.contains(&source.series);
        let (due_until_ms, may_go_until_ms) = self.term_of_copy(follower, original);
        let index = (self.sent_by(follower, original)).unwrap_or(self.versions.len());
        if index == self.versions.len() {
            let series = self.her_series(follower, source.series).unwrap_or(index);
            self.versions.push(Version {
                copy_of: Some(original),
                rank: (original, 0),
                kind: source.kind,
                others: source.others.passed_on(),
                ..Version::new(follower, (series, index), source.text.clone(), made_ms)
            });
        }
        let copy = &mut self.versions[index];
        (copy.is_forgotten, copy.is_cancelled, copy.stopped_ms) = (false, false, None);
        (copy.is_void, copy.never_went, copy.forgotten_ms) = (false, false, None);
        (copy.due_until_ms, copy.may_go_until_ms) = (due_until_ms, may_go_until_ms);
        copy.claims.values_mut().for_each(|it| it.is_dropped = true);
        self.correct(index, now_ms);
        let aim = self.followers[&follower].aim.clone();
        match with_members {
            Fact::Sure if !may_be_with_group => {}
            Fact::Sure | Fact::Possible => self.allow(index, &aim),
            Fact::Impossible => self.start(index, &aim),
        }
        self.expire(now_ms);
        Ok(index)
    }

    /// A marked version that she is sure to get, and has passed on neither as it is nor as corrected.
    pub fn not_passed_on(&self, follower: usize, now_ms: u64) -> Option<usize> {
        let rule = self.followers.get(&follower)?;
        let has_nobody = self.audience(follower, &rule.aim).next().is_none();
        let is_settled = |(index, version): (usize, &Version)| {
            let is_new = self.is_with_members(follower, version.series) != Fact::Sure;
            let copy = self.sent_by(follower, index);
            copy.is_some_and(|it| !self.versions[it].is_forgotten)
                || rule.decided.stopped.contains(&index)
                || self.term_of_copy(follower, index).0 <= now_ms
                || (is_new && (has_nobody || !rule.kinds.contains(&version.kind)))
        };
        (0..self.versions.len()).find(|&index| {
            let version = &self.versions[index];
            let claim = self.claim_of_follower(follower, version);
            let later = self.may_have_come(follower, version.series);
            version.is_marked
                && claim.is_some_and(|it| it.is_due || it.saved_ms.is_some())
                && !later.filter(|it| it.0 >= index).any(is_settled)
        })
    }

    fn forbids_copy(&self, follower: usize, original: usize, made_ms: u64) -> Option<&str> {
        let (rule, source) = (&self.followers[&follower], &self.versions[original]);
        let (decided, series) = (&rule.decided, source.series);
        let is_new = self.is_with_members(follower, series) == Fact::Impossible;
        let saved_ms = (self.claim_of_follower(follower, source)).and_then(|it| it.saved_ms);
        let earlier = || (self.may_have_come(follower, series)).filter(|it| it.0 < original);
        // The lost computer may have passed an earlier version on.
        let is_in_doubt = earlier().any(|(_, it)| {
            rule.kinds.contains(&it.kind) && decided.reviewed_ms >= Some(it.written_ms)
        });
        let last_of = |them: &BTreeSet<usize>| {
            (self
                .series(series)
                .map(|it| it.0)
                .filter(|it| them.contains(it)))
            .max()
        };
        let (approved, stopped) = (last_of(&decided.approved), last_of(&decided.stopped));
        let is_outdated = self.series(series).any(|(index, _)| {
            let copy = self.sent_by(follower, index).filter(|_| index > original);
            copy.is_some_and(|it| !self.versions[it].is_forgotten)
        });
        let is_by_itself = is_new && !is_in_doubt && approved.is_none();
        Some(match () {
            () if !self.may_get(follower, source) => "which is private",
            () if is_outdated => "which is outdated",
            () if approved == Some(original) => return None,
            () if rule.approves_each => "which she has not approved",
            () if stopped == Some(original) && !is_in_doubt => "which she had stopped",
            () if stopped > approved && is_new && decided.reviewed_ms.is_none() => {
                "though she had stopped the version before"
            }
            () if !is_by_itself => return None,
            () if !rule.kinds.contains(&source.kind) => "whose kind is not in her rule",
            () if saved_ms.is_some() && saved_ms < decided.reviewed_ms => {
                "which came before her review"
            }
            () if self.is_over_rate(follower, series) == Fact::Sure
                && self.her_series(follower, series).is_none()
                && !self.may_jump_backlog(follower, original, made_ms) =>
            {
                "which is over her rate"
            }
            () => return None,
        })
    }

    /// A live warning may, unless her rate has gone to earlier alerts already.
    fn may_jump_backlog(&self, follower: usize, original: usize, made_ms: u64) -> bool {
        let (rule, source) = (&self.followers[&follower], &self.versions[original]);
        let saved_ms = (self.claim_of_follower(follower, source)).and_then(|it| it.saved_ms);
        let is_unapproved =
            |series| !(self.series(series)).any(|it| rule.decided.approved.contains(&it.0));
        let gone = (0..self.versions.len()).filter(|&it| {
            let times = self.first_published(follower, it);
            times.is_some_and(|(_, latest_ms)| latest_ms < source.written_ms)
                && self.her_series(follower, it).is_some()
                && is_unapproved(it)
        });
        saved_ms.is_none_or(|it| made_ms < it + LIVE_MS) && gone.count() < rule.per_hour
    }

    /// The rate goes to the first alerts that the desk published. A life is shorter than an hour.
    fn is_over_rate(&self, follower: usize, series: usize) -> Fact {
        let rule = &self.followers[&follower];
        let Some((earliest_ms, latest_ms)) = self.first_published(follower, series) else {
            return Fact::Impossible;
        };
        let others = (0..self.versions.len()).filter(|it| *it != series);
        let others = Vec::from_iter(others.filter_map(|it| self.first_published(follower, it)));
        let surely_before = others.iter().filter(|it| it.1 < earliest_ms).count();
        match others.iter().filter(|it| it.0 <= latest_ms).count() {
            perhaps_before if perhaps_before < rule.per_hour => Fact::Impossible,
            // What waited for a review does not count.
            _ if surely_before < rule.per_hour || rule.decided.reviewed_ms.is_some() => {
                Fact::Possible
            }
            _ => Fact::Sure,
        }
    }

    /// The earliest and the latest time at which a version of one of her kinds can first have been published.
    fn first_published(&self, follower: usize, series: usize) -> Option<(u64, u64)> {
        let kinds = &self.followers[&follower].kinds;
        let wanted = (self.may_have_come(follower, series)).filter(|it| kinds.contains(&it.1.kind));
        let times = wanted.filter_map(|(_, it)| {
            let saved_ms = self.claim_of_follower(follower, it)?.saved_ms;
            Some((it.written_ms, saved_ms.unwrap_or(u64::MAX)))
        });
        times.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1)))
    }

    /// Until when its copy is due, and until when it may go. A correction outlives its own expiry for as long
    /// as members are left with an earlier text.
    fn term_of_copy(&self, follower: usize, original: usize) -> (u64, u64) {
        let source = &self.versions[original];
        let hers = Vec::from_iter(self.known_to(follower, source.series));
        let in_time = hers.iter().filter(|it| it.written_ms < source.due_until_ms);
        let last = in_time.max_by_key(|it| it.rank);
        let has_come = |it: &Claim| !it.is_dropped && it.saved_ms.is_some();
        let left = last.filter(|it| it.claims.values().any(has_come));
        let left_ms = left.map_or(0, |it| match it.copy_of {
            Some(original) => self.versions[original].due_until_ms,
            None => it.due_until_ms,
        });
        let earlier = (self.may_have_come(follower, source.series)).filter(|it| it.0 <= original);
        let any = earlier.map(|it| it.1).chain(hers.iter().copied());
        (
            source.due_until_ms.max(left_ms),
            any.map(|it| it.may_go_until_ms).max().unwrap_or(0),
        )
    }

    /// Whether her agent knows that someone may have a version of the desk's alert, or is due one.
    fn is_with_members(&self, follower: usize, series: usize) -> Fact {
        let claims = self.known_to(follower, series).flat_map(|it| &it.claims);
        let facts = claims.map(|(_, it)| match it.is_sure() {
            true => Fact::Sure,
            false => Fact::Possible,
        });
        facts.max().unwrap_or(Fact::Impossible)
    }

    /// Her copies of the desk's alert and her corrections of them, if they count.
    fn known_to(&self, follower: usize, series: usize) -> impl Iterator<Item = &Version> {
        let hers = self.her_series(follower, series).into_iter();
        let hers = hers.flat_map(|it| self.series(it)).map(|it| it.1);
        hers.filter(|it| !it.is_forgotten && !it.is_void)
    }

    fn her_series(&self, follower: usize, series: usize) -> Option<usize> {
        let copy = (self.series(series)).find_map(|it| self.sent_by(follower, it.0));
        copy.map(|it| self.versions[it].series)
    }

    fn may_have_come(
        &self,
        follower: usize,
        series: usize,
    ) -> impl Iterator<Item = (usize, &Version)> {
        (self.series(series)).filter(move |it| self.may_get(follower, it.1))
    }

    fn may_get(&self, follower: usize, version: &Version) -> bool {
        let is_for_her = self.claim_of_follower(follower, version).is_some();
        version.is_marked && !version.never_went && is_for_her
    }

    fn claim_of_follower<'a>(&self, follower: usize, version: &'a Version) -> Option<&'a Claim> {
        let mut roster = self.rosters[&version.organizer].iter();
        (version.claims).get(roster.find(|it| it.1.follower == Some(follower))?.0)
    }
}
