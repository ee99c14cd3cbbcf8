//! The alerts that a phone holds, and what it remembers of those that were deleted.
//!
//! The versions of one alert are a *thread*: those whose ids have one stem, and those that name another
//! as corrected. Each is corrected by all with a higher revision. How an alert stands follows from
//! what is held, and not from the order in which it came.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use lantern_notification::AlertId;
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

use super::alert::{Alert, AlsoFrom, Identity, InboxEntry, NO_ENROLMENT, Origin};
use super::entry_id::EntryId;
use super::people::People;
use super::repeats::Version;
use crate::error::Error;

/// How long the cursor must be past a deleted alert before no copy of it can still come.
const REMEMBER_DELETED_MS: u64 = 30 * 86_400_000;

#[derive(Default)]
pub(crate) struct Inbox {
    /// Each with when the phone got it, on the federation's clock.
    alerts: BTreeMap<Identity, (Alert, u64)>,
    /// Each alert under the stem of its own id, and of the one that it corrects.
    mentions: BTreeSet<(u64, Identity)>,
    /// Each alert under [the writer and the serial](super::folding) that it claims.
    pub(super) origins: BTreeSet<(Origin, Identity)>,
    /// Those that the phone has from another organizer too, and told of only there.
    pub repeats: BTreeSet<Identity>,
    /// Those that the same person has under another entry of the roster. Her answer that it is the same may be wrong.
    pub copies: Vec<(Alert, u64)>,
    /// Those that came before their run knew the time, and are dated by the phone's clock.
    pub undated: BTreeSet<Identity>,
    /// Those that were read while their person blocked the organizer. They are listed apart, and never announced.
    pub blocked: BTreeSet<Identity>,
    /// Those that the member has marked as read. Only the app shows that.
    pub read: BTreeSet<Identity>,
    /// So that pages which are read again bring nothing back.
    pub deleted: Vec<(Identity, Deleted)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deleted {
    pub got_ms: u64,
    /// Zero if it never came.
    pub revision: u64,
}

/// Whether two alerts, by their organizers and enrolments, came for one person.
fn is_same_reader(people: &People, one: (OrganizerId, u32), other: (OrganizerId, u32)) -> bool {
    one.0 == other.0
        && ([one.1, other.1].contains(&NO_ENROLMENT) || people.is_same_person(one.1, other.1))
}

/// For two enrolments of one reader: whether nothing says that they are two entries of the roster.
pub(super) fn is_same_entry(people: &People, one: u32, other: u32) -> bool {
    [one, other].contains(&NO_ENROLMENT) || people.may_be_same_entry(one, other)
}

/// The versions of one alert that a phone has.
struct Thread<'a> {
    /// In the order of their revisions.
    versions: Vec<&'a Alert>,
    /// The ids that any of them names as corrected.
    named: BTreeSet<AlertId>,
    /// For each id that is outranked, the lowest revision of those that say so.
    ceilings: BTreeMap<AlertId, u64>,
}

impl Thread<'_> {
    /// One that was handed in again after a restore goes back to just before what had outranked it.
    fn place(&self, it: &Alert) -> (u64, u64, AlertId) {
        let most = (self.ceilings.get(&it.id)).map_or(u64::MAX, |it| it.saturating_sub(1));
        (it.revision.min(most), it.sent_ms, it.id)
    }

    /// Releases before 0.6.0 sent no revision, and a restored agent may have sent an original late. So
    /// what one version says of another outweighs the time.
    fn is_before(&self, one: &Alert, other: &Alert) -> bool {
        let is_original = |it: &Alert| it.corrects.is_none() && self.named.contains(&it.id);
        let place = |it: &Alert| (!is_original(it), self.place(it));
        one.id != other.id
            && one.corrects != Some(other.id)
            && (other.corrects == Some(one.id) || place(one) < place(other))
    }
}

impl Inbox {
    pub fn add(&mut self, alert: Alert, got_ms: u64) {
        self.mentions.extend(alert.mentions());
        self.origins.insert((alert.origin(), alert.identity()));
        self.alerts.insert(alert.identity(), (alert, got_ms));
    }

    pub fn learn_time(&mut self, now_ms: u64) {
        for identity in std::mem::take(&mut self.undated) {
            self.alerts.entry(identity).and_modify(|it| it.1 = now_ms);
        }
    }

    pub fn note_all_got_by(&mut self, time_ms: u64) {
        (self.alerts.values_mut()).for_each(|(_, got_ms)| *got_ms = time_ms.min(*got_ms));
    }

    pub fn get(&self, identity: &Identity) -> Option<&Alert> {
        self.alerts.get(identity).map(|(alert, _)| alert)
    }

    pub fn is_blocked(&self, alert: &Alert) -> bool {
        self.blocked.contains(&alert.identity())
    }

    /// Ids that name nothing are passed over, since another tab may just have deleted an alert.
    pub fn mark_read(&mut self, ids: &[EntryId]) {
        let ids: HashSet<_> = ids.iter().map(|it| (it.id, it.enrolment)).collect();
        let is_named = |(_, enrolment, id): &&Identity| {
            ids.contains(&(*id, Some(*enrolment))) || ids.contains(&(*id, None))
        };
        self.read.extend(self.alerts.keys().filter(is_named));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Alert, u64)> {
        self.alerts.values()
    }

    /// All that has come, or that must not any more.
    pub fn identities(&self) -> impl Iterator<Item = (Identity, Version)> {
        let held = self.iter().chain(&self.copies);
        let deleted = self
            .deleted
            .iter()
            .map(|(identity, it)| (*identity, Version::of_deleted(it.revision)));
        deleted.chain(held.map(|(it, _)| (it.identity(), Version::of(it))))
    }

    /// The one entry that each id names.
    pub fn named_by(&self, ids: impl Iterator<Item = EntryId>) -> Result<HashSet<Identity>, Error> {
        let mut by_id: HashMap<AlertId, Vec<&Alert>> = HashMap::new();
        (self.iter()).for_each(|(it, _)| by_id.entry(it.id).or_default().push(it));
        let find = |named: EntryId| {
            let is_hers = |it: &&&Alert| named.enrolment.is_none_or(|hers| hers == it.enrolment);
            match &Vec::from_iter(by_id.get(&named.id).into_iter().flatten().filter(is_hers))[..] {
                [] => Err(Error::NoSuchAlert(named)),
                [one] => Ok(one.identity()),
                several => Err(Error::WhoseAlert(
                    several.iter().map(|it| it.entry_id()).collect(),
                )),
            }
        };
        ids.map(find).collect()
    }

    /// The same person's same alert, under another entry of the roster. Only the member has said that
    /// both are hers, and each entry may have a text of its own, so that must agree too.
    pub fn original_of(&self, people: &People, copy: &Alert) -> Option<&Alert> {
        let hers = people.of_same_person(copy.enrolment);
        let mut held = hers.filter_map(|number| self.get(&(copy.organizer, number, copy.id)));
        held.find(|it| it.text == copy.text && (self.is_blocked(copy) || !self.is_blocked(it)))
    }

    /// The notice with a person's name may come after her first alerts.
    pub fn name(&mut self, enrolment: u32, person: &Option<String>) {
        let unnamed = |alert: &Alert| alert.enrolment == enrolment && alert.person.is_none();
        for (alert, _) in self.alerts.values_mut().filter(|(alert, _)| unnamed(alert)) {
            alert.person.clone_from(person);
        }
    }

    /// Deletes the alerts that `chosen` picks by what they are and when they came, and counts them.
    /// What they correct goes too, or it would pass for right again, even if it has yet to come.
    /// What came for her other entry stays, marked as corrected, since that may be someone else's after all.
    pub fn delete(&mut self, people: &People, chosen: &dyn Fn(&Alert, u64) -> bool) -> usize {
        let picked = self.iter().filter(|(alert, got_ms)| chosen(alert, *got_ms));
        let named = Vec::from_iter(picked.map(|(alert, _)| alert.identity()));
        if named.is_empty() {
            return 0;
        }
        let held = std::mem::take(&mut self.copies).into_iter().map(|it| {
            let original = self.original_of(people, &it.0).map(Alert::identity);
            (it, original)
        });
        let copies = Vec::from_iter(held);
        let (before, mut picked) = (self.alerts.len(), named.clone());
        while let Some(identity) = picked.pop() {
            if let Some((alert, got_ms)) = self.alerts.remove(&identity) {
                (alert.mentions()).for_each(|it| _ = self.mentions.remove(&it));
                self.origins.remove(&(alert.origin(), identity));
                self.repeats.remove(&identity);
                self.undated.remove(&identity);
                // A following agent ranks the versions itself, and must see them all. So only the byte
                // that tells a repeat is kept of this one's revision, which then outdates no other.
                if alert.pass_on.is_some() {
                    let revision = u64::from(alert.revision as u8);
                    self.deleted.push((identity, Deleted { got_ms, revision }));
                    continue;
                }
                let goes = |it: &&Alert| {
                    is_same_entry(people, it.enrolment, alert.enrolment)
                        || !it.is_version_before(alert.id, alert.revision)
                };
                picked.extend((self.corrected(people, &alert).filter(goes)).map(Alert::identity));
                let original = (alert.corrects.into_iter().chain(alert.outranked()))
                    .map(|id| (alert.organizer, alert.enrolment, id));
                let to_come = original.filter(|it| !self.alerts.contains_key(it));
                let note = |revision| Deleted { got_ms, revision };
                self.deleted.extend(to_come.map(|it| (it, note(0))));
                self.deleted.push((identity, note(alert.revision)));
            }
        }
        let (mut orphans, mut outdating) = (Vec::new(), Vec::new());
        for ((copy, got_ms), original) in copies {
            let revision = copy.revision;
            match original.filter(|it| !self.alerts.contains_key(it)) {
                None => self.copies.push((copy, got_ms)),
                Some(it) if named.binary_search(&it).is_err() => orphans.push((copy, got_ms)),
                Some(_) => {
                    (self.deleted).push((copy.identity(), Deleted { got_ms, revision }));
                    outdating.push(copy);
                }
            }
        }
        let count = before - self.alerts.len();
        for (copy, got_ms) in orphans {
            let revision = copy.revision;
            let is_marked = self.deleted_after(people, &copy).next().is_some();
            match is_marked && !self.is_outdated(people, &copy) {
                true => self.add(copy, got_ms),
                false => (self.deleted).push((copy.identity(), Deleted { got_ms, revision })),
            }
        }
        let copies = BTreeSet::from_iter(self.copies.iter().map(|it| it.0.identity()));
        for marked in [&mut self.blocked, &mut self.read] {
            marked.retain(|it| self.alerts.contains_key(it) || copies.contains(it));
        }
        // A correction that came for both entries takes the originals of both.
        let outdated = outdating.iter().flat_map(|it| self.corrected(people, it));
        let outdated = outdated.filter(|it| self.is_outdated(people, it));
        let outdated = BTreeSet::from_iter(outdated.map(Alert::identity));
        match outdated.is_empty() {
            true => count,
            false => count + self.delete(people, &|it, _| outdated.contains(&it.identity())),
        }
    }

    /// Whether she has deleted it, under any enrolment of hers.
    pub fn has_deleted(&self, people: &People, alert: &Alert) -> bool {
        let is_deleted =
            |hers| (self.deleted.iter()).any(|it| it.0 == (alert.organizer, hers, alert.id));
        people.of_same_person(alert.enrolment).any(is_deleted)
    }

    /// Whether she has deleted a later version that came for the same entry of the roster.
    pub fn is_outdated(&self, people: &People, alert: &Alert) -> bool {
        (self.deleted_after(people, alert)).any(|it| is_same_entry(people, it.1, alert.enrolment))
    }

    /// The later versions that she has deleted, without which this one would pass for right.
    fn deleted_after(&self, people: &People, alert: &Alert) -> impl Iterator<Item = Identity> {
        let later = self
            .deleted
            .iter()
            .filter(|((organizer, enrolment, id), it)| {
                alert.is_version_before(*id, it.revision)
                    && is_same_reader(people, (*organizer, *enrolment), alert.reader())
            });
        later.map(|it| it.0)
    }

    pub fn forget_deleted(&mut self, cursor_ms: u64) {
        (self.deleted).retain(|(_, it)| cursor_ms < it.got_ms + REMEMBER_DELETED_MS);
    }

    /// `is_ahead` is whether any page before the alert's is still to be read.
    pub fn entry(&self, people: &People, alert: &Alert, is_ahead: bool, now_ms: u64) -> InboxEntry {
        let earlier = Vec::from_iter(self.corrected(people, alert));
        let original_sent_ms = earlier.iter().map(|it| it.sent_ms).max();
        let lacks_original = alert.corrects.is_some() && original_sent_ms.is_none();
        let deleted = || {
            // Only what came for her other entry outlasts its correction.
            let mut hers = people.of_same_person(alert.enrolment);
            hers.find(|it| !is_same_entry(people, *it, alert.enrolment))?;
            self.deleted_after(people, alert).last().map(|it| it.2)
        };
        InboxEntry {
            alert: Alert {
                // Its agent may not have known that another had sent her an earlier version.
                corrects: alert.corrects.or(earlier.first().map(|it| it.id)),
                ..alert.clone()
            },
            expired: alert.expires_ms.is_some_and(|ms| ms <= now_ms),
            corrected_by: (self.corrections(people, alert).last().map(|it| it.id)).or_else(deleted),
            original_sent_ms,
            lacks_original,
            original_may_follow: lacks_original && is_ahead,
            shared: people.has_others(alert.organizer, alert.enrolment),
            owner: (people.owner(alert.enrolment)).unwrap_or(NO_ENROLMENT),
            also_from: Vec::from_iter(self.folded_into(people, alert).map(|it| AlsoFrom {
                organizer: it.organizer,
                organizer_name: it.organizer_name.clone(),
            })),
            repeat: self.is_repeat(alert),
        }
    }

    /// Whether `alert` corrects one that came for the same entry of the roster, and was not blocked.
    pub fn corrects_what_she_has(&self, people: &People, alert: &Alert) -> bool {
        let is_hers = |it: &Alert| {
            it.organizer == alert.organizer
                && is_same_entry(people, it.enrolment, alert.enrolment)
                && !self.is_blocked(it)
        };
        let has_copy = |id| (self.copies.iter()).any(|(it, _)| it.id == id && is_hers(it));
        (self.corrected(people, alert)).any(|it| is_hers(it) || has_copy(it.id))
    }

    /// The alerts in the inbox that `alert` corrects.
    pub fn corrected<'a>(
        &'a self,
        people: &People,
        alert: &'a Alert,
    ) -> impl Iterator<Item = &'a Alert> + use<'a> {
        let thread = self.thread(people, alert);
        (thread.versions.clone().into_iter()).filter(move |it| thread.is_before(it, alert))
    }

    /// The alerts in the inbox that correct `alert`, the latest last.
    pub fn corrections(&self, people: &People, alert: &Alert) -> Vec<&Alert> {
        let thread = self.thread(people, alert);
        let versions = thread.versions.iter().copied();
        versions.filter(|it| thread.is_before(alert, it)).collect()
    }

    /// A correction may name the thread's first alert or any later one.
    fn thread(&self, people: &People, alert: &Alert) -> Thread<'_> {
        let mut ids = Vec::from_iter(alert.mentions().map(|(id, _)| id));
        let (mut seen, mut thread) = (BTreeSet::new(), BTreeMap::new());
        while let Some(id) = ids.pop() {
            if !seen.insert(id) {
                continue;
            }
            let from = (id, (alert.organizer, NO_ENROLMENT, AlertId(0)));
            for (_, identity) in self.mentions.range(from..).take_while(|it| it.0 == id) {
                if let Some((other, _)) = self.alerts.get(identity)
                    && is_same_reader(people, alert.reader(), other.reader())
                {
                    ids.extend(other.mentions().map(|(id, _)| id));
                    thread.insert(identity, other);
                }
            }
        }
        let mut versions = Vec::from_iter(thread.into_values());
        let (mut named, mut ceilings) = (BTreeSet::new(), BTreeMap::new());
        for version in versions.iter().copied().chain([alert]) {
            named.extend(version.corrects);
            for id in version.outranked() {
                let ceiling = ceilings.entry(id).or_insert(u64::MAX);
                *ceiling = version.revision.min(*ceiling);
            }
        }
        let thread = Thread {
            versions: Vec::new(),
            named,
            ceilings,
        };
        versions.sort_by_key(|it| thread.place(it));
        Thread { versions, ..thread }
    }
}

#[test]
fn a_deleted_version_outdates_none_that_outranks_it_and_none_that_a_following_agent_must_see() {
    let version = |tag: u16, outranks: &[u16], is_marked: bool| Alert {
        pass_on: is_marked.then(Default::default),
        marked_under: 0,
        passed_on: None,
        revision: (1 << 45) + 1000 * u64::from(tag),
        outranks: outranks.into(),
        organizer: OrganizerId(0),
        organizer_name: String::new(),
        enrolment: NO_ENROLMENT,
        person: None,
        id: AlertId(7).version(tag),
        kind: lantern_notification::Kind::Safety,
        urgent: false,
        sent_ms: 0,
        published_ms: None,
        expires_ms: None,
        corrects: (tag > 0).then_some(AlertId(7).version(0)),
        text: tag.to_string(),
        page: lantern_protocol::PageNumber(0),
    };
    for is_marked in [false, true] {
        let (mut inbox, people) = (Inbox::default(), People::default());
        inbox.add(version(2, &[], is_marked), 0);
        assert_eq!(inbox.delete(&people, &|_, _| true), 1);
        assert!(!inbox.is_outdated(&people, &version(1, &[2], is_marked)));
        assert_eq!(
            inbox.is_outdated(&people, &version(1, &[], is_marked)),
            !is_marked
        );
        assert_eq!(inbox.identities().count(), if is_marked { 1 } else { 2 });
    }
}
