//! The alerts that a phone holds, and what it remembers of those that were deleted.
//!
//! The versions of one alert are a *thread*: those whose ids have one stem, and those that name another
//! as corrected. Each is corrected by all with a higher revision. How an alert stands follows from
//! what is held, and not from the order in which it came.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use lantern_notification::{AlertId, Kind, Verified};
use lantern_protocol::{OrganizerId, PageNumber};
use serde::{Deserialize, Serialize};

use super::enrolment::Enrolment;
use super::entry_id::EntryId;
use super::member::Member;
use super::repeats::Version;
use crate::error::Error;

/// The enrolment of alerts from before the phone recorded it.
pub(crate) const NO_ENROLMENT: u32 = 0;
/// How long the cursor must be past a deleted alert before no copy of it can still come.
const REMEMBER_DELETED_MS: u64 = 30 * 86_400_000;

/// A notification whose proof held under its organizer's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Alert {
    /// Of two versions of one alert, that with the higher is right.
    pub revision: u64,
    /// Versions whose ids have these [tags](AlertId::tag) come before it all the same.
    pub outranks: Vec<u16>,
    pub organizer: OrganizerId,
    /// From the signed directory.
    pub organizer_name: String,
    /// The number of the enrolment that it came for. Zero if that was not recorded.
    pub enrolment: u32,
    /// Whom it is for, once the organizer has told the phone the name.
    pub person: Option<String>,
    pub id: AlertId,
    pub kind: Kind,
    pub urgent: bool,
    /// By the organizer's clock.
    pub sent_ms: u64,
    /// The certified time of the page that completed it, which is when it really went.
    pub published_ms: Option<u64>,
    pub expires_ms: Option<u64>,
    /// An earlier alert from the same organizer. This one replaces it, and its corrections so far.
    pub corrects: Option<AlertId>,
    pub text: String,
    /// The page that completed it.
    pub page: PageNumber,
}

/// An alert as it stands now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InboxEntry {
    #[serde(flatten)]
    pub alert: Alert,
    pub expired: bool,
    /// The latest alert from the same organizer, for the same person, that corrects this one.
    pub corrected_by: Option<AlertId>,
    /// When the last of the alerts that this one corrects was sent, if any is in the inbox.
    pub original_sent_ms: Option<u64>,
    /// This is a correction, and the inbox has nothing that it corrects. Say so before its text, or
    /// "ignore my last message" will be taken for another alert.
    pub lacks_original: bool,
    /// It lacks that, but earlier pages are still to be read. Do not say that it never came.
    pub original_may_follow: bool,
    /// The phone has or had enrolments that may be someone else's, so say whom this is for.
    pub shared: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Each with when the phone got it, on the federation's clock.
    alerts: BTreeMap<Identity, (Alert, u64)>,
    /// Each alert under the stem of its own id, and of the one that it corrects.
    mentions: BTreeSet<(u64, Identity)>,
    /// Those that the same person has under another entry of the roster. Her answer that it is the same may be wrong.
    pub copies: Vec<(Alert, u64)>,
    /// Those that came before their run knew the time, and are dated by the phone's clock.
    pub undated: BTreeSet<Identity>,
    /// So that pages which are read again bring nothing back.
    pub deleted: Vec<(Identity, Deleted)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deleted {
    pub got_ms: u64,
    /// Zero if it never came.
    pub revision: u64,
}

pub(super) type Identity = (OrganizerId, u32, AlertId);

impl Alert {
    pub(super) fn new(
        to: &Enrolment,
        person: Option<String>,
        name: &str,
        verified: Verified,
        page: PageNumber,
    ) -> Self {
        let published_ms = Some(verified.published_ms());
        let content = verified.into_content();
        Self {
            revision: content.revision.unwrap_or(content.sent_ms),
            outranks: content.outranks,
            organizer: to.organizer,
            organizer_name: name.into(),
            enrolment: to.number,
            person,
            id: content.id,
            kind: content.kind,
            urgent: content.urgent,
            sent_ms: content.sent_ms,
            published_ms,
            expires_ms: content.expires_ms,
            corrects: content.corrects,
            text: content.text,
            page,
        }
    }

    /// What names this person's entry, and nobody else's.
    pub fn entry_id(&self) -> EntryId {
        EntryId {
            id: self.id,
            enrolment: Some(self.enrolment),
        }
    }

    pub(crate) fn identity(&self) -> Identity {
        (self.organizer, self.enrolment, self.id)
    }

    fn is_version_before(&self, id: AlertId, revision: u64) -> bool {
        id.stem() == self.id.stem() && revision > self.revision
    }

    fn reader(&self) -> (OrganizerId, u32) {
        (self.organizer, self.enrolment)
    }

    fn mentions(&self) -> impl Iterator<Item = (u64, Identity)> + use<> {
        let identity = self.identity();
        (self.corrects.into_iter().chain([self.id])).map(move |id| (id.stem(), identity))
    }

    fn outranked(&self) -> impl Iterator<Item = AlertId> {
        self.outranks.iter().map(|tag| self.id.version(*tag))
    }
}

/// For two enrolments of one reader: whether nothing says that they are two entries of the roster.
fn is_same_entry(member: &Member, one: u32, other: u32) -> bool {
    [one, other].contains(&NO_ENROLMENT) || member.people.may_be_same_entry(one, other)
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

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(Alert, u64)> {
        self.alerts.values()
    }

    /// All that has come, or that must not any more.
    pub fn identities(&self) -> impl Iterator<Item = (Identity, Version)> {
        let held = self.iter().chain(&self.copies);
        let deleted = self
            .deleted
            .iter()
            .map(|(identity, it)| (*identity, Version::of_deleted(it)));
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
    pub fn original_of(&self, member: &Member, copy: &Alert) -> Option<&Alert> {
        let hers = member.people.of_same_person(copy.enrolment);
        let mut held = hers.filter_map(|number| self.get(&(copy.organizer, number, copy.id)));
        held.find(|it| it.text == copy.text)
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
    pub fn delete(&mut self, member: &Member, chosen: &dyn Fn(&Alert, u64) -> bool) -> usize {
        let picked = self.iter().filter(|(alert, got_ms)| chosen(alert, *got_ms));
        let named = Vec::from_iter(picked.map(|(alert, _)| alert.identity()));
        if named.is_empty() {
            return 0;
        }
        let held = std::mem::take(&mut self.copies).into_iter().map(|it| {
            let original = self.original_of(member, &it.0).map(Alert::identity);
            (it, original)
        });
        let copies = Vec::from_iter(held);
        let (before, mut picked) = (self.alerts.len(), named.clone());
        while let Some(identity) = picked.pop() {
            if let Some((alert, got_ms)) = self.alerts.remove(&identity) {
                (alert.mentions()).for_each(|it| _ = self.mentions.remove(&it));
                self.undated.remove(&identity);
                let goes = |it: &&Alert| {
                    is_same_entry(member, it.enrolment, alert.enrolment)
                        || !it.is_version_before(alert.id, alert.revision)
                };
                picked.extend((self.corrected(member, &alert).filter(goes)).map(Alert::identity));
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
            let is_marked = self.deleted_after(member, &copy).next().is_some();
            match is_marked && !self.is_outdated(member, &copy) {
                true => self.add(copy, got_ms),
                false => (self.deleted).push((copy.identity(), Deleted { got_ms, revision })),
            }
        }
        // A correction that came for both entries takes the originals of both.
        let outdated = outdating.iter().flat_map(|it| self.corrected(member, it));
        let outdated = outdated.filter(|it| self.is_outdated(member, it));
        let outdated = BTreeSet::from_iter(outdated.map(Alert::identity));
        match outdated.is_empty() {
            true => count,
            false => count + self.delete(member, &|it, _| outdated.contains(&it.identity())),
        }
    }

    /// Whether she has deleted a later version that came for the same entry of the roster.
    pub fn is_outdated(&self, member: &Member, alert: &Alert) -> bool {
        (self.deleted_after(member, alert)).any(|it| is_same_entry(member, it.1, alert.enrolment))
    }

    /// The later versions that she has deleted, without which this one would pass for right.
    fn deleted_after(&self, member: &Member, alert: &Alert) -> impl Iterator<Item = Identity> {
        let later = self
            .deleted
            .iter()
            .filter(|((organizer, enrolment, id), it)| {
                alert.is_version_before(*id, it.revision)
                    && member.is_same_reader((*organizer, *enrolment), alert.reader())
            });
        later.map(|it| it.0)
    }

    pub fn forget_deleted(&mut self, cursor_ms: u64) {
        (self.deleted).retain(|(_, it)| cursor_ms < it.got_ms + REMEMBER_DELETED_MS);
    }

    /// `is_ahead` is whether any page before the alert's is still to be read.
    pub fn entry(&self, member: &Member, alert: &Alert, is_ahead: bool, now_ms: u64) -> InboxEntry {
        let earlier = Vec::from_iter(self.corrected(member, alert));
        let original_sent_ms = earlier.iter().map(|it| it.sent_ms).max();
        let lacks_original = alert.corrects.is_some() && original_sent_ms.is_none();
        let deleted = || {
            // Only what came for her other entry outlasts its correction.
            let mut hers = member.people.of_same_person(alert.enrolment);
            hers.find(|it| !is_same_entry(member, *it, alert.enrolment))?;
            self.deleted_after(member, alert).last().map(|it| it.2)
        };
        InboxEntry {
            alert: Alert {
                // Its agent may not have known that another had sent her an earlier version.
                corrects: alert.corrects.or(earlier.first().map(|it| it.id)),
                ..alert.clone()
            },
            expired: alert.expires_ms.is_some_and(|ms| ms <= now_ms),
            corrected_by: (self.corrections(member, alert).last().map(|it| it.id)).or_else(deleted),
            original_sent_ms,
            lacks_original,
            original_may_follow: lacks_original && is_ahead,
            shared: member.people.has_others(alert.organizer, alert.enrolment),
        }
    }

    /// The alerts in the inbox that `alert` corrects.
    pub fn corrected<'a>(
        &'a self,
        member: &Member,
        alert: &'a Alert,
    ) -> impl Iterator<Item = &'a Alert> + use<'a> {
        let thread = self.thread(member, alert);
        (thread.versions.clone().into_iter()).filter(move |it| thread.is_before(it, alert))
    }

    /// The alerts in the inbox that correct `alert`, the latest last.
    pub fn corrections(&self, member: &Member, alert: &Alert) -> Vec<&Alert> {
        let thread = self.thread(member, alert);
        let versions = thread.versions.iter().copied();
        versions.filter(|it| thread.is_before(alert, it)).collect()
    }

    /// A correction may name the thread's first alert or any later one.
    fn thread(&self, member: &Member, alert: &Alert) -> Thread<'_> {
        let mut ids = Vec::from_iter(alert.mentions().map(|(id, _)| id));
        let (mut seen, mut thread) = (BTreeSet::new(), BTreeMap::new());
        while let Some(id) = ids.pop() {
            if !seen.insert(id) {
                continue;
            }
            let from = (id, (alert.organizer, NO_ENROLMENT, AlertId(0)));
            for (_, identity) in self.mentions.range(from..).take_while(|it| it.0 == id) {
                if let Some((other, _)) = self.alerts.get(identity)
                    && member.is_same_reader(alert.reader(), other.reader())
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
