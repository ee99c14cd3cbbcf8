//! The half that holds the keys and the inbox.

use std::collections::VecDeque;

use lantern_notification::{Invitation, Reply};
use lantern_protocol::{Directories, Hash, OrganizerId, RelayEntry};
use rand::CryptoRng;

use super::clocks::{Clocks, Timekeeper};
use super::wire::{self, Answers, Parcel, Sent};
use crate::clock::Moment;
use crate::consent::{Choice, Consent};
use crate::error::Error;
use crate::keeper::{
    Alert, EnrolmentState, EnrolmentStatus, EntryId, Event, InboxEntry, Joined, Left, Member,
    PaceStatus, Preferences, Record, State, Status, Who, Wishes,
};
use crate::options::Reads;
use crate::postbag::{Attempt, Posting};
use crate::report::Report;
use crate::rows::{FORMAT, Key, OLDEST_FORMAT, Rows};
use crate::verdict::Verdict;

/// A page is closed without warning, so every run ends like a crash, and is read again from here.
const CHECKPOINT_PAGES: u64 = 32;
/// About 20 s of a backlog. More is dropped, and read again.
const QUEUED_REPORTS: usize = if cfg!(test) { 200 } else { 12_000 };
/// So that a step leaves the shell time for the member.
const STEP_REPORTS: usize = 64;

/// One member's state. Only one may exist for what is stored.
pub struct KeeperHalf {
    state: State,
    stored: Rows,
    /// Each with when the reader made it.
    queue: VecDeque<(Sent, Answers, Moment)>,
    verdict: Verdict,
    time: Timekeeper,
    /// The boot in which the reader began. `None` if a new one must begin anyway.
    run: Option<Hash>,
    /// She has joined since the last write, so the keys behind a reply may not last.
    has_unstored_join: bool,
    /// A browser reaches only the relays that have a web address.
    is_in_browser: bool,
}

/// One write, which must be atomic.
pub struct RowChanges {
    rows: Rows,
    changed: Vec<Key>,
}

impl RowChanges {
    /// A row without a value is deleted.
    pub fn iter(&self) -> impl Iterator<Item = ((i64, i64), Option<&[u8]>)> {
        (self.changed.iter()).map(|key| (*key, self.rows.0.get(key).map(|it| &it[..])))
    }
}

impl KeeperHalf {
    /// To be stored with the rows.
    pub const FORMAT: u32 = FORMAT;

    /// It will read every page from now on.
    pub fn create(directories: Directories, member: Member, clocks: Clocks) -> Self {
        let time = Timekeeper::new(clocks);
        let mut state = State::new(directories, member, Record::new(None, time.now()));
        state.record.handed.doubt(&state.directories);
        state.unsaved = true;
        Self::new(state, Rows::default(), time)
    }

    pub fn open(
        format: u32,
        rows: impl IntoIterator<Item = ((i64, i64), Vec<u8>)>,
        clocks: Clocks,
    ) -> Result<Self, Error> {
        let rows = Rows(rows.into_iter().map(|(key, it)| (key, it.into())).collect());
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(Error::UnknownFormat(format));
        }
        let mut state = rows.state()?;
        if !rows.is_whole() {
            state.note_damage();
        }
        Ok(Self::new(state, rows, Timekeeper::new(clocks)))
    }

    fn new(state: State, stored: Rows, time: Timekeeper) -> Self {
        Self {
            state,
            stored,
            queue: VecDeque::new(),
            verdict: Verdict::default(),
            time,
            run: None,
            has_unstored_join: false,
            is_in_browser: true,
        }
    }

    /// For a native program with nobody to ask. It reads whole pages at every pace, and posts to any relay.
    pub fn unattended(mut self) -> Self {
        (self.state.consent, self.is_in_browser) = (Consent::always_whole(), false);
        self
    }

    /// Call it before each step. It returns the start of a [`crate::ReaderHalf`] if one must begin, as after a
    /// sleep. Reports of any earlier one must not be given afterwards.
    pub fn new_run(&mut self) -> Option<Vec<u8>> {
        let now = self.time.now();
        if self.run.replace(now.boot) == Some(now.boot) {
            return None;
        }
        self.queue.clear();
        self.verdict = Verdict::default();
        let start = self.state.begin_run(Reads::Stream, now);
        self.state.set_zone(self.time.zone());
        Some(wire::encode(&start))
    }

    /// For a reader that has hung up by itself. The next run begins where it stopped, unless reports
    /// are still waiting: that place would show how far the keeper had got.
    pub fn end_run(&mut self) {
        if !self.is_behind() && self.run.take().is_some() {
            self.state.end_run();
            self.state.unsaved = true;
        }
    }

    /// Takes what the reader made at that time by the wall clock. It does no work on it.
    pub fn give(&mut self, reports: &[u8], made_ms: u64) {
        let at = self.time.then(made_ms);
        let (all, answers) = wire::decode::<Parcel>(reports).open();
        for sent in all {
            let is_vital = matches!(sent, Sent::WentBack | Sent::ReadAgain(..));
            if self.queue.len() < QUEUED_REPORTS || is_vital {
                self.queue.push_back((sent, answers.clone(), at));
            } else {
                self.give_gap(made_ms);
            }
        }
    }

    /// In place of reports that there was no room for. A reader's first must always be given.
    pub fn give_gap(&mut self, made_ms: u64) {
        if !matches!(self.queue.back(), Some((Sent::Dropped, ..))) {
            let at = self.time.then(made_ms);
            (self.queue).push_back((Sent::Dropped, Answers::default(), at));
        }
    }

    /// Whether another step has work at once.
    pub fn is_behind(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Try to store the changes, announce the events, and then call [`KeeperHalf::announced`].
    pub fn step(&mut self) -> Result<Vec<Event>, Error> {
        let (state, mut events, now) = (&mut self.state, Vec::new(), self.time.now());
        state.heed_choices();
        state.announce(now, &mut events);
        for (sent, answers, at) in self.queue.drain(..self.queue.len().min(STEP_REPORTS)) {
            let before = state.next_page();
            let report = sent.into_report(state, &answers).unwrap_or(Report::Dropped);
            state.apply(report, at, &mut events)?;
            let moved_to = state.next_page().filter(|it| Some(*it) != before);
            if moved_to.is_some_and(|it| it.0 % CHECKPOINT_PAGES == 0) {
                state.checkpoint();
            }
        }
        state.renew_entries(&mut events, now);
        state.delete_old_alerts(now);
        state.note_offer(now);
        events.extend(state.pace_question(now));
        events.extend(self.verdict.review(state, now).0);
        events.extend(state.storage_event());
        Ok(events)
    }

    /// The alerts of the steps so far will not be announced again.
    pub fn announced(&mut self) {
        self.state.announcements.heard_all();
        self.state.unsaved = true;
    }

    /// The start of a reader that must replace the present one, because reports were dropped or her
    /// choices have changed. It must do so at a time of its own, or relays could see how long the keeper took.
    pub fn go_back(&mut self) -> Option<Vec<u8>> {
        self.state
            .go_back(self.time.now())
            .map(|start| wire::encode(&start))
    }

    /// The next changes have every row, for a shell that has emptied its storage or cannot trust it.
    pub fn store_afresh(&mut self) {
        (self.stored, self.state.unsaved) = (Rows::default(), true);
    }

    /// What must be stored. Call nothing else that changes it until [`KeeperHalf::stored`].
    pub fn changes(&self) -> Option<RowChanges> {
        let generation = self.stored.generation().map_or(0, |it| it + 1);
        let rows = (self.state.unsaved).then(|| Rows::of(&self.state, generation))?;
        let gone = self.stored.0.keys().filter(|it| !rows.0.contains_key(it));
        let new = (rows.0.keys()).filter(|it| rows.0.get(it) != self.stored.0.get(it));
        let changed = gone.chain(new).copied().collect();
        Some(RowChanges { rows, changed })
    }

    /// After a failure it goes on from memory, and has the same changes again.
    pub fn stored(&mut self, changes: RowChanges, failure: Option<String>) {
        if failure.is_none() {
            (self.stored, self.state.unsaved) = (changes.rows, false);
            self.has_unstored_join = false;
        }
        self.state.unstored = failure;
    }

    pub fn directories(&self) -> &Directories {
        &self.state.directories
    }

    /// If they bring a version, a new run begins with it.
    pub fn add_directories(&mut self, newer: &Directories) -> Result<(), Error> {
        if newer.latest().version > self.directories().latest().version {
            self.change(|state| state.add_directories(newer))?;
            self.run = None;
        }
        Ok(())
    }

    /// As [`crate::Phone::candidates`], for an invitation of this federation.
    pub fn candidates(&self, invitation: &Invitation) -> Vec<EnrolmentStatus> {
        self.state.member.candidates(invitation)
    }

    /// Fails as joining would, if she has left the enrolment that it made.
    pub fn check_unspent(&self, invitation: &Invitation) -> Result<(), Error> {
        self.state.member.check_unspent(invitation)
    }

    /// The enrolment that it has made on this phone.
    pub fn made_by(&self, invitation: &Invitation) -> Option<EnrolmentStatus> {
        self.state.member.made_by(invitation)
    }

    /// Those whom the invitation may be for, and who have blocked its organizer. Joining as one ends her block.
    pub fn blockers(&self, invitation: &Invitation) -> Vec<EnrolmentStatus> {
        self.state.member.blockers(invitation)
    }

    pub fn join(
        &mut self,
        invitation: &Invitation,
        who: Option<Who>,
        rng: &mut impl CryptoRng,
    ) -> Result<Joined, Error> {
        self.join_with(invitation, who, Wishes::default(), rng)
    }

    /// If it fails, none of her wishes is granted.
    pub fn join_with(
        &mut self,
        invitation: &Invitation,
        who: Option<Who>,
        wishes: Wishes,
        rng: &mut impl CryptoRng,
    ) -> Result<Joined, Error> {
        let (now, was_by_hand) = (self.time.now(), self.is_by_hand());
        let join = |state: &mut State| state.join(invitation, who, now, rng);
        let joined = self.change(|state| Ok(state.as_wished(wishes, now, join)))??;
        if was_by_hand && !self.is_by_hand() {
            self.state.post_carried_codes();
        }
        self.has_unstored_join = true;
        Ok(joined)
    }

    /// As [`crate::Phone::date_join`]. Every opening of an app counts as a reboot.
    pub fn date_join(&mut self, date_ms: u64) {
        self.state.date_join(date_ms, self.time.now());
        self.state.unsaved = true;
    }

    /// By enrolment, the replies that no organizer has been heard to accept. None while the storage
    /// fails, since the keys behind one may not last.
    pub fn replies(&self) -> impl Iterator<Item = (u32, &Reply)> {
        (self.state.member.enrolments.iter())
            .filter(|it| self.state.member.people.state(it.number) == EnrolmentState::Waiting)
            .filter(|_| self.state.unstored.is_none())
            .filter_map(|it| Some((it.number, &it.answer.as_ref()?.1)))
    }

    /// As [`crate::Phone::identify`].
    pub fn identify(&mut self, id: OrganizerId, enrolment: u32, who: Who) -> Result<(), Error> {
        self.change(|state| state.identify(id, enrolment, who))
    }

    /// For the person whom that enrolment is for.
    pub fn leave(&mut self, organizer: OrganizerId, enrolment: u32) -> Result<Vec<Left>, Error> {
        self.change(|state| state.leave(organizer, Some(enrolment)))
    }

    /// The posts that are due. Make them at a time that does not show how long a step took.
    pub fn begin_posting(&mut self, rng: &mut impl CryptoRng) -> Vec<Attempt> {
        let is_reachable = |it: &RelayEntry| !self.is_in_browser || it.web_address.is_some();
        match self.has_unstored_join {
            true => Vec::new(),
            false => (self.state).begin_posting(is_reachable, self.time.now(), rng),
        }
    }

    pub fn finish_posting(&mut self, attempt: Attempt) {
        self.state.finish_posting([attempt], self.time.now());
    }

    /// As [`crate::Phone::postings`].
    pub fn postings(&self) -> Vec<Posting> {
        self.state.postings()
    }

    /// As [`crate::Phone::set_by_hand`]. The codes that she was to carry are posted once she no longer will.
    pub fn set_by_hand(&mut self, by_hand: bool) {
        let was_by_hand = self.is_by_hand();
        self.state.postbag.set_by_hand(by_hand);
        if was_by_hand && !by_hand {
            self.state.post_carried_codes();
        }
        self.state.unsaved = true;
    }

    pub fn is_by_hand(&self) -> bool {
        self.state.postbag.is_by_hand()
    }

    /// As [`crate::Phone::set_blocked_for`].
    pub fn set_blocked(
        &mut self,
        id: OrganizerId,
        enrolment: u32,
        blocked: bool,
    ) -> Result<(), Error> {
        self.change(|state| state.member.set_blocked(id, Some(enrolment), blocked))
    }

    /// As [`crate::Phone::set_watched`].
    pub fn set_watched(&mut self, id: OrganizerId, watched: bool) -> Result<(), Error> {
        self.change(|state| state.set_watched(id, watched))
    }

    /// What reading will trust and cost once she has joined this organizer.
    pub fn pace_with(&self, organizer: OrganizerId) -> PaceStatus {
        self.state.paces(self.time.now()).status(Some(organizer))
    }

    /// As [`crate::Phone::agree`].
    pub fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        let now = self.time.now();
        self.change(|state| Ok(state.answer(choice, now)))?
    }

    pub fn delete(&mut self, ids: &[EntryId]) -> Result<usize, Error> {
        self.change(|state| state.delete(ids))
    }

    /// As [`crate::Phone::delete_for_one`].
    pub fn delete_for_one(&mut self, ids: &[EntryId]) -> Result<usize, Error> {
        self.change(|state| state.delete_for_one(ids))
    }

    /// Nothing that the reader does depends on it.
    pub fn mark_read(&mut self, ids: &[EntryId]) {
        self.state.inbox.mark_read(ids);
        self.state.unsaved = true;
    }

    pub fn is_read(&self, alert: &Alert) -> bool {
        self.state.inbox.read.contains(&alert.identity())
    }

    pub fn preferences(&self) -> &Preferences {
        &self.state.preferences
    }

    pub fn set_preferences(&mut self, preferences: Preferences) {
        (self.state.preferences, self.state.unsaved) = (preferences, true);
    }

    pub fn status(&self) -> Status {
        self.state.status(self.time.now())
    }

    /// Until then, a status that is cut off only means that the run is catching up.
    pub fn has_verdict(&self) -> bool {
        self.verdict.is_given()
    }

    /// Newest first.
    pub fn inbox(&self) -> Vec<InboxEntry> {
        self.state.entries(self.time.now())
    }

    /// As [`crate::Phone::blocked_alerts`].
    pub fn blocked_alerts(&self) -> Vec<InboxEntry> {
        self.state.blocked_entries(self.time.now())
    }

    fn change<T>(
        &mut self,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        change(&mut self.state).inspect(|_| self.state.unsaved = true)
    }
}
