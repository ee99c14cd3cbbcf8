//! Which rows hold which parts of a phone's state, and what it means if one is missing.

use std::collections::BTreeMap;

use lantern_protocol::{Directories, Hash};

use super::*;
use crate::consent::release_0_6::Old;
use crate::error::Error;
use crate::keeper::{Alert, Inbox, Member, Preferences, Record, State, admit};

impl Rows {
    pub fn of(state: &State, generation: u64) -> Self {
        let mut rows = Self::of_first(
            &state.member,
            &state.preferences,
            &state.record,
            &state.inbox,
        );
        rows.put_directories(state.directories.stored());
        rows.put_all(FORK, &state.forks);
        rows.put(ANNOUNCEMENTS, &state.announcements);
        rows.put(WATCHED, &state.watched);
        rows.put(SPARES, &state.member.spares);
        rows.put(ABSENCES, &state.absences);
        rows.put(POSTBAG, &state.postbag);
        rows.put(BLOCKED, &state.inbox.blocked);
        rows.put(READ, &state.inbox.read);
        rows.put(REPEATS, &state.inbox.repeats);
        rows.put(UNDATED, &state.inbox.undated);
        rows.put_all(COPY, &state.inbox.copies);
        rows.put(CONSENT, &state.consent);
        for page in &state.kept_pages {
            rows.put((KEPT_PAGE, page.0.0 as i64), page);
        }
        rows.put(OFFER, &state.offer);
        rows.seal(generation);
        rows
    }

    /// Of the parts that the first release had. They have yet to be sealed.
    pub fn of_first(
        member: &Member,
        preferences: &Preferences,
        record: &Record,
        inbox: &Inbox,
    ) -> Self {
        let mut rows = Self::default();
        let opened = (member.enrolments.iter()).map(|it| (it.number, it.contact.opened()));
        rows.put(MEMBER, &(member, preferences));
        rows.put(OPENED, &BTreeMap::from_iter(opened));
        rows.put(DELETED, &inbox.deleted);
        for held in inbox.iter() {
            let hash = Hash::of(&[&encode(&held.0.identity())]).0;
            let number = i64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
            rows.put((ALERT, number), held);
        }
        rows.put(RECORD, record);
        rows.put(TOLD, &record.told_before);
        rows.put(UNSEARCHED, &record.unsearched);
        rows.put(NEEDED_FORMAT, &record.needed_format);
        rows.put(ERASURE, &record.erasure);
        rows.put(STUCK_RUNS, &record.stuck_runs);
        rows.put(CREATED_BY_RELAYS, &record.created_by_relays_ms);
        rows.put(AUDITS, &record.audits);
        rows.put(OWED, &record.owed);
        rows.put(UNCONFIRMED, &record.handed);
        rows
    }

    /// What is missing is left at its default. Directories stop at the first that is.
    pub fn state(&self) -> Result<State, Error> {
        from_0_7::convert(self.clone()).read()
    }

    fn read(&self) -> Result<State, Error> {
        let stored = (1..).map_while(|version| self.0.get(&(DIRECTORY, version)));
        let directories = Directories::restore(stored, self.is_whole()).or(Err(Error::Damaged))?;
        let (member, preferences) = self.get(MEMBER).ok_or(Error::Damaged)?;
        let mut state = State::new(directories, member, self.record());
        (state.preferences, state.inbox) = (preferences, self.inbox());
        state.member.spares = self.or_default(SPARES);
        state.member.shown = state.inbox.identities().collect();
        let mut opened: BTreeMap<u32, _> = self.or_default(OPENED);
        for enrolment in &mut state.member.enrolments {
            let opened = opened.remove(&enrolment.number).unwrap_or_default();
            enrolment.contact.restore_opened(opened);
        }
        state.watched = self.or_default(WATCHED);
        state.absences = self.or_default(ABSENCES);
        state.forks = self.all(FORK).collect();
        state.announcements = self.or_default(ANNOUNCEMENTS);
        match self.get(POSTBAG) {
            Some(postbag) => state.postbag = postbag,
            // If the row was lost, she may have chosen to show relays nothing.
            None => state.postbag.set_by_hand(!self.is_whole()),
        }
        match self.get(UNCONFIRMED) {
            Some(handed) => state.record.handed = handed,
            None => state.record.handed.doubt(&state.directories),
        }
        match self.get(OWED) {
            Some(owed) => state.record.owed = owed,
            None => state.doubt_first_page(),
        }
        let times_ms = [state.record.created, state.progress.moved].map(|it| it.wall_ms);
        let old =
            || (self.get(OLD_CONSENT)).map(|it: Old| it.convert(&state.directories, times_ms));
        state.consent = self.get(CONSENT).or_else(old).unwrap_or_default();
        if self.is_whole() {
            state.kept_pages = self.all(KEPT_PAGE).collect();
        }
        state.offer = self.or_default(OFFER);
        // Up to release 0.7.0 nothing recorded what she had read, so all that she was told of counts as read.
        if !self.0.contains_key(&READ) && self.is_whole() {
            let held = state.inbox.iter().map(|it| it.0.identity());
            state.inbox.read = held.filter(|it| !state.announcements.is_due(it)).collect();
        }
        // These count as just read, so each goes to the inbox or among the blocked alerts.
        for alert in self.all::<Alert>(UNJUDGED) {
            if let Some(alert) = admit(&mut state.member.shown, &state.member.people, alert) {
                state.add_to_inbox(alert, state.progress.moved);
            }
        }
        Ok(state)
    }

    fn record(&self) -> Record {
        Record {
            told_before: self.or_default(TOLD),
            unsearched: self.or_default(UNSEARCHED),
            needed_format: self.or_default(NEEDED_FORMAT),
            erasure: self.or_default(ERASURE),
            stuck_runs: self.or_default(STUCK_RUNS),
            created_by_relays_ms: self.or_default(CREATED_BY_RELAYS),
            audits: self.or_default(AUDITS),
            ..self.or_default(RECORD)
        }
    }

    fn inbox(&self) -> Inbox {
        let mut inbox = Inbox::default();
        inbox.blocked = self.or_default(BLOCKED);
        inbox.read = self.or_default(READ);
        inbox.repeats = self.or_default(REPEATS);
        inbox.undated = self.or_default(UNDATED);
        inbox.copies = self.all(COPY).collect();
        inbox.deleted = self.or_default(DELETED);
        (self.all(ALERT)).for_each(|(alert, got_ms)| inbox.add(alert, got_ms));
        inbox
    }

    /// Whether `old` has a row that these lack, or a secret: an enrolment's of some day, or the proxy's.
    pub fn erase_part_of(&self, old: &Self) -> bool {
        let secrets = |rows: &Self| {
            let (member, preferences): (Member, Preferences) = rows.get(MEMBER)?;
            let pairs = member.enrolments.iter().map(|it| it.contact.pair().clone());
            Some((Vec::from_iter(pairs), preferences.proxy))
        };
        old.0.keys().any(|key| !self.0.contains_key(key))
            || secrets(old).is_some_and(|old| Some(old) != secrets(self))
    }
}
