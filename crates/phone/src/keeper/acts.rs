//! What the member does, and posting the codes that come of it.

use std::collections::hash_map::Entry;

use lantern_notification::{Invitation, MemberCode};
use lantern_protocol::{Directories, OrganizerId, RelayEntry};
use rand::CryptoRng;

use super::alert::Alert;
use super::enrolment::{Enrolment, EnrolmentState};
use super::entry_id::EntryId;
use super::member::{Joined, Left, Member};
use super::people::Who;
use super::record::Record;
use super::repeats::Version;
use super::state::State;
use crate::clock::Moment;
use crate::consent::Choice;
use crate::error::Error;
use crate::postbag::{Attempt, Posting};

/// What the member asks for along with a join or a leave. `None` changes nothing.
#[derive(Clone, Copy, Default)]
pub struct Wishes {
    /// Whether she carries her codes herself.
    pub by_hand: Option<bool>,
    /// How she reads at the light pace.
    pub reads: Option<Choice>,
}

impl State {
    /// Makes that change with her wishes granted. If it fails, none is.
    pub fn as_wished<T>(
        &mut self,
        wishes: Wishes,
        now: Moment,
        change: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let before = (self.consent, self.postbag.clone());
        (wishes.reads).map_or(Ok(()), |it| self.answer(it, now))?;
        (wishes.by_hand).inspect(|it| self.postbag.set_by_hand(*it));
        change(self).inspect_err(|_| (self.consent, self.postbag) = before)
    }

    /// Takes what another handle stored during this one's run, and keeps what the run has read since
    /// it last stored anything.
    pub fn adopt(&mut self, stored: Self) {
        let mine = std::mem::replace(self, stored);
        (self.progress, self.window, self.run) = (mine.progress, mine.window, mine.run);
        (self.searched, self.announcements) = (mine.searched, mine.announcements);
        (self.absences, self.kept_pages) = (mine.absences, mine.kept_pages);
        if mine.unsaved {
            (self.unsaved, self.unstored, self.forks) = (true, mine.unstored, mine.forks);
            self.record = Record {
                repairs: self.record.repairs,
                damaged: self.record.damaged,
                ..mine.record
            };
            if mine.directories.latest().version > self.directories.latest().version {
                self.directories = mine.directories.clone();
            }
            for (alert, got_ms) in mine.inbox.iter() {
                if let Entry::Vacant(unshown) = self.member.shown.entry(alert.identity()) {
                    unshown.insert(Version::of(alert));
                    self.inbox.add(alert.clone(), *got_ms);
                    (self.inbox.blocked).extend(mine.inbox.blocked.get(&alert.identity()).copied());
                }
            }
            let repeats = mine.inbox.repeats.iter().copied();
            let held = Vec::from_iter(repeats.filter(|it| self.inbox.get(it).is_some()));
            self.inbox.repeats.extend(held);
        }
        for scanned in mine.member.enrolments {
            let mut enrolments = self.member.enrolments.iter_mut();
            if let Some(stored) = enrolments.find(|it| it.number == scanned.number) {
                // A block is all that another handle can change.
                let blocked = stored.blocked;
                *stored = Enrolment { blocked, ..scanned };
            }
        }
        self.note_handed(&mine.directories);
        self.member.people.adopt(mine.member.people);
        self.name_alerts();
    }

    /// All of them, or none.
    pub fn add_directories(&mut self, newer: &Directories) -> Result<(), Error> {
        let directories = self.record.handed.take(&self.directories, newer)?;
        let before = std::mem::replace(&mut self.directories, directories);
        self.note_handed(&before);
        Ok(())
    }

    /// A refusal tells her that the terms have changed, so it must be stored too.
    pub fn answer(&mut self, choice: Choice, now: Moment) -> Result<(), Error> {
        self.note_offer(now);
        let read = self.offer.take();
        let outcome = (self.paces(now).answered(choice, read)).map(|it| self.consent = it);
        self.note_offer(now);
        outcome
    }

    /// Call it whenever she may be shown the terms.
    pub fn note_offer(&mut self, now: Moment) {
        let offer = self.paces(now).offer(self.offer);
        self.unsaved |= std::mem::replace(&mut self.offer, offer) != offer;
    }

    /// Joining is asking for the organizer's alerts, so it lifts the block of the person who joins.
    pub fn join(
        &mut self,
        invitation: &Invitation,
        who: Option<Who>,
        now: Moment,
        rng: &mut impl CryptoRng,
    ) -> Result<Joined, Error> {
        let (id, before) = (invitation.organizer(), self.member.enrolments.len());
        let listing = (self.directories.current_and_coming(self.time_ms(now)))
            .find(|version| version.organizer(id).is_some());
        let directory = listing.unwrap_or(self.directories.latest());
        let reply = self.member.join(invitation, who, directory, rng)?;
        if !self.postbag.is_by_hand() {
            self.member.note_posted(invitation);
        }
        let unblocked = self.member.lift_block(invitation);
        (self.postbag).add(id, MemberCode::Reply(reply.clone()), invitation.device());
        Ok(Joined {
            reply,
            repeat: self.member.enrolments.len() == before,
            unblocked,
        })
    }

    /// A [spare](Member::renewed_by) enrolment is only put aside, and has no code.
    pub fn leave(&mut self, organizer: OrganizerId, only: Option<u32>) -> Result<Vec<Left>, Error> {
        if let Some(number) = only.filter(|it| self.member.renewed_by(organizer, *it).is_some()) {
            self.member.spares.insert(number);
            return Ok(Vec::new());
        }
        let replies = |it: &Member| Vec::from_iter(it.enrolments.iter().flat_map(Enrolment::reply));
        let before = replies(&self.member);
        let left = self.member.leave(organizer, only)?;
        // A reply that was posted later, with no leave code after it, would enrol her again.
        if self.postbag.is_by_hand() {
            let kept = replies(&self.member);
            for reply in before.iter().filter(|it| !kept.contains(it)) {
                self.postbag.withdraw(reply);
            }
        }
        for code in left.iter().flat_map(|it| it.code.parse()) {
            self.postbag.add(organizer, MemberCode::Leave(code), None);
        }
        Ok(left)
    }

    /// One who turns out to be someone else gets the alerts that were taken for copies.
    pub fn identify(&mut self, id: OrganizerId, enrolment: u32, who: Who) -> Result<(), Error> {
        self.member.identify(id, enrolment, who)?;
        for (alert, got_ms) in std::mem::take(&mut self.inbox.copies) {
            match self.inbox.original_of(&self.member.people, &alert) {
                Some(_) => self.inbox.copies.push((alert, got_ms)),
                None => self.inbox.add(alert, got_ms),
            }
        }
        self.name_alerts();
        Ok(())
    }

    pub fn set_watched(&mut self, id: OrganizerId, watched: bool) -> Result<(), Error> {
        self.member.with(id).next().ok_or(Error::NotJoined(id))?;
        self.watched.retain(|it| *it != id);
        self.watched.extend(watched.then_some(id));
        Ok(())
    }

    /// None goes unless each id names exactly one entry.
    pub fn delete(&mut self, ids: &[impl Copy + Into<EntryId>]) -> Result<usize, Error> {
        let mut named = self.inbox.named_by(ids.iter().map(|it| (*it).into()))?;
        let listed = named.iter().filter_map(|it| self.inbox.get(it));
        let folded = listed.flat_map(|it| self.inbox.folded_into(&self.member.people, it));
        named.extend(Vec::from_iter(folded.map(Alert::identity)));
        Ok(self.delete_where(|alert, _| named.contains(&alert.identity())))
    }

    /// The same for one person's. A copy that came under another name is listed in its original's place,
    /// since whoever said that the two are one person may have been wrong.
    pub fn delete_for_one(&mut self, ids: &[impl Copy + Into<EntryId>]) -> Result<usize, Error> {
        let named = self.inbox.named_by(ids.iter().map(|it| (*it).into()))?;
        let people = &self.member.people;
        let is_anothers = |(copy, _): &(Alert, u64)| {
            self.inbox.original_of(people, copy).is_some_and(|it| {
                named.contains(&it.identity())
                    && people.owner(it.enrolment) != people.owner(copy.enrolment)
            })
        };
        let (others, copies): (Vec<_>, _) =
            self.inbox.copies.iter().cloned().partition(is_anothers);
        let ids = Vec::from_iter(
            named
                .iter()
                .flat_map(|it| Some(self.inbox.get(it)?.entry_id())),
        );
        self.inbox.copies = copies;
        (others.into_iter()).for_each(|(copy, got_ms)| self.inbox.add(copy, got_ms));
        self.name_alerts();
        self.delete(&ids)
    }

    /// Deletes the alerts that have been kept for as long as the member wants.
    pub fn delete_old_alerts(&mut self, now: Moment) {
        if let Some(keep_ms) = self.preferences.keep_ms {
            let now_ms = self.clock(now).reached_time_ms();
            let is_old = |_: &_, got_ms: u64| got_ms.saturating_add(keep_ms) <= now_ms;
            self.unsaved |= self.delete_where(is_old) > 0;
        }
    }

    fn delete_where(&mut self, chosen: impl Fn(&Alert, u64) -> bool) -> usize {
        let count = self.inbox.delete(&self.member.people, &chosen);
        if count > 0 {
            self.member.shown.extend(self.inbox.identities());
        }
        count
    }

    /// Those that she is still told to give to their organizers.
    pub fn post_carried_codes(&mut self) {
        let member = &self.member;
        let replies = (member.enrolments.iter()).filter_map(|it| Some((it.organizer, it.reply()?)));
        let postings = self.postings();
        let unposted =
            (member.leavers()).filter(|left| postings.iter().all(|it| it.code != left.code));
        let leaves = unposted
            .filter_map(|it| Some((it.organizer, MemberCode::Leave(it.code.parse().ok()?))));
        for (organizer, code) in replies.chain(leaves).filter(|it| is_open(member, &it.1)) {
            self.postbag.add(organizer, code, None);
        }
    }

    pub fn postings(&self) -> Vec<Posting> {
        self.postbag.postings(|code| is_open(&self.member, code))
    }

    pub fn begin_posting(
        &mut self,
        is_reachable: impl Fn(&RelayEntry) -> bool,
        now: Moment,
        rng: &mut impl CryptoRng,
    ) -> Vec<Attempt> {
        let now_ms = self.posting_time_ms(now);
        let is_open = |code: &MemberCode| is_open(&self.member, code);
        let attempts = (self.postbag).begin(&self.directories, is_reachable, is_open, now_ms, rng);
        self.unsaved |= !attempts.is_empty();
        attempts
    }

    /// A clock that is behind the pages is wrong.
    fn posting_time_ms(&self, now: Moment) -> u64 {
        let time_ms = self.time_ms(now);
        let page_ms = self.as_of_ms().filter(|it| *it > time_ms);
        page_ms.map_or(time_ms, |it| it + now.at_least_since(self.progress.moved))
    }

    /// `date_ms` is from a server's answer that has come by `now`. Only the first counts.
    pub fn date_join(&mut self, date_ms: u64, now: Moment) {
        let created_ms = (now.since(self.record.created)).map(|age| date_ms.saturating_sub(age));
        self.record.created_by_relays_ms = self.record.created_by_relays_ms.or(created_ms);
    }

    pub fn finish_posting(&mut self, attempts: impl IntoIterator<Item = Attempt>, now: Moment) {
        for attempt in attempts {
            if let Some(date_ms) = attempt.dated_ms {
                self.date_join(date_ms, now);
            }
            self.postbag.finish(attempt, self.posting_time_ms(now));
            self.unsaved = true;
        }
    }
}

/// True of leave codes, and of replies that no organizer has been heard to accept.
fn is_open(member: &Member, code: &MemberCode) -> bool {
    let waits = |it: &&Enrolment| member.people.state(it.number) == EnrolmentState::Waiting;
    let mut replies = (member.enrolments.iter().filter(waits)).flat_map(Enrolment::reply);
    matches!(code, MemberCode::Leave(_)) || replies.any(|it| it == *code)
}
