//! All that a phone knows, and what the member can change of it.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use lantern_notification::{Invitation, MemberCode};
use lantern_protocol::{Bucket, Directories, OrganizerId, PageNumber, Shard};
use rand::CryptoRng;

use super::absence::Absences;
use super::announcements::Announcements;
use super::breaks::Breaks;
use super::enrolment::Enrolment;
use super::entry_id::EntryId;
use super::event::{Event, Fork};
use super::inbox::{Alert, Inbox, InboxEntry};
use super::member::{Joined, Member};
use super::people::Who;
use super::preferences::Preferences;
use super::record::{Progress, Record, Run, RunStatus};
use super::repeats::Version;
use super::window::Window;
use crate::clock::{Moment, Zone};
use crate::consent::Consent;
use crate::error::Error;
use crate::postbag::Postbag;

pub(crate) struct State {
    pub directories: Directories,
    pub member: Member,
    pub preferences: Preferences,
    pub consent: Consent,
    /// The organizers of whose computers she wants to be warned.
    pub watched: Vec<OrganizerId>,
    /// The enrolments that she has [put aside](super::spares).
    pub spares: BTreeSet<u32>,
    pub absences: Absences,
    pub postbag: Postbag,
    pub record: Record,
    pub inbox: Inbox,
    /// Alerts that a block may cover. They wait until the phone is up to date.
    pub unjudged: Vec<Alert>,
    pub breaks: Breaks,
    pub announcements: Announcements,
    pub forks: Vec<Fork>,
    /// Ahead of the record's checkpoint during a run.
    pub progress: Progress,
    /// The pages up to the cursor, if they are at hand.
    pub window: Window,
    /// The last pages of the search after an upgrade.
    pub searched: Window,
    /// That of a run in another handle.
    pub run_status: Option<RunStatus>,
    /// Whether something must be stored before the app is told of it.
    pub unsaved: bool,
    /// Why a run's last try at that failed, if it did.
    pub unstored: Option<String>,
    pub(super) run: Run,
}

pub(super) fn shard_of(member: &Member, directories: &Directories) -> Shard {
    let latest = directories.latest();
    (latest.settings.shard_of(member.bucket(latest))).expect("a member's bucket exists")
}

impl State {
    pub fn new(directories: Directories, member: Member, record: Record) -> Self {
        let shard = shard_of(&member, &directories);
        Self {
            consent: Consent::on_joining(&directories, shard, record.created.wall_ms),
            directories,
            member,
            preferences: Preferences::default(),
            watched: Vec::new(),
            spares: Default::default(),
            absences: Absences::default(),
            postbag: Postbag::default(),
            progress: record.checkpoint.clone(),
            record,
            inbox: Inbox::default(),
            unjudged: Vec::new(),
            breaks: Breaks::default(),
            announcements: Announcements::default(),
            forks: Vec::new(),
            window: Window::default(),
            searched: Window::default(),
            run_status: None,
            unsaved: false,
            unstored: None,
            run: Run::default(),
        }
    }

    /// Takes what another handle stored during this one's run, and keeps what the run has read since
    /// it last stored anything.
    pub fn adopt(&mut self, stored: Self) {
        let mine = std::mem::replace(self, stored);
        (self.progress, self.window, self.run) = (mine.progress, mine.window, mine.run);
        (self.searched, self.announcements) = (mine.searched, mine.announcements);
        (self.absences, self.unjudged) = (mine.absences, mine.unjudged);
        self.breaks = mine.breaks;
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
                }
            }
        }
        for scanned in mine.member.enrolments {
            let mut enrolments = self.member.enrolments.iter_mut();
            if let Some(stored) = enrolments.find(|it| it.number == scanned.number) {
                // A block is all that another handle can change.
                let blocks = std::mem::take(&mut stored.blocks);
                *stored = Enrolment { blocks, ..scanned };
            }
        }
        self.note_handed(&mine.directories);
        self.member.joint_readers.extend(mine.member.joint_readers);
        self.member.people.adopt(mine.member.people);
        self.name_alerts();
    }

    /// The notice with a person's name may come after her first alerts.
    pub(super) fn name_alerts(&mut self) {
        for enrolment in &self.member.enrolments {
            (self.inbox).name(enrolment.number, &self.member.people.name(enrolment.number));
        }
    }

    /// Whether the storage has begun or ceased to fail since the last call.
    pub fn storage_event(&mut self) -> Option<Event> {
        let fails = self.unstored.is_some();
        let is_news = std::mem::replace(&mut self.run.told_unstored, fails) != fails;
        let failure = |cause| Event::CannotStore { cause };
        is_news.then(|| self.unstored.clone().map_or(Event::Stored, failure))
    }

    /// A row was lost. The reader starts at the first day of the keys, whichever it was.
    pub fn note_damage(&mut self) {
        (self.record.checkpoint, self.progress) = <(Progress, Progress)>::default();
        (self.record.created, self.record.damaged) = (Default::default(), true);
    }

    /// For the run that has begun, which otherwise goes by UTC.
    pub fn set_zone(&mut self, zone: Zone) {
        self.run.zone = zone;
    }

    pub fn bucket(&self) -> Bucket {
        self.member.bucket(self.directories.latest())
    }

    pub fn next_page(&self) -> Option<PageNumber> {
        let running = self
            .run_status
            .map(|run_status| PageNumber(run_status.next_page));
        running.or(self.progress.cursor.map(|cursor| cursor.next))
    }

    /// None while the storage fails: other handles would call an inbox current that lacks alerts.
    pub fn own_run_status(&self) -> Option<RunStatus> {
        if self.unstored.is_some() {
            return None;
        }
        Some(RunStatus {
            next_page: self.progress.cursor?.next.0,
            as_of_ms: self.progress.as_of_ms?,
            moved_uptime_ms: self.progress.moved.uptime_ms,
        })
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
        let blocked = |it: &Self| it.member.with(id).filter(|it| it.is_blocked()).count();
        let (blocked_before, hers) = (blocked(self), self.member.answer_to(invitation));
        self.set_blocked_for(id, hers.map(|it| it.0), false, now)?;
        let unblocked = blocked(self) < blocked_before;
        (self.postbag).add(id, MemberCode::Reply(reply.clone()), invitation.device());
        Ok(Joined {
            reply,
            repeat: self.member.enrolments.len() == before,
            unblocked,
        })
    }

    /// None goes unless each id names exactly one entry.
    pub fn delete(&mut self, ids: &[impl Copy + Into<EntryId>]) -> Result<usize, Error> {
        let named = self.inbox.named_by(ids.iter().map(|it| (*it).into()))?;
        Ok(self.delete_where(|alert, _| named.contains(&alert.identity())))
    }

    /// One who turns out to be someone else gets the alerts that were taken for copies.
    pub fn identify(&mut self, id: OrganizerId, enrolment: u32, who: Who) -> Result<(), Error> {
        self.member.identify(id, enrolment, who)?;
        for (alert, got_ms) in std::mem::take(&mut self.inbox.copies) {
            match self.inbox.original_of(&self.member, &alert) {
                Some(_) => self.inbox.copies.push((alert, got_ms)),
                None => self.inbox.add(alert, got_ms),
            }
        }
        self.name_alerts();
        Ok(())
    }

    /// Deletes the alerts that have been kept for as long as the member wants.
    pub fn delete_old_alerts(&mut self, now: Moment) {
        if let Some(keep_ms) = self.preferences.keep_ms {
            let now_ms = self.reached_time_ms(now);
            let is_old = |_: &_, got_ms: u64| got_ms.saturating_add(keep_ms) <= now_ms;
            self.unsaved |= self.delete_where(is_old) > 0;
        }
    }

    fn delete_where(&mut self, chosen: impl Fn(&Alert, u64) -> bool) -> usize {
        let count = self.inbox.delete(&self.member, &chosen);
        if count > 0 {
            self.member.shown.extend(self.inbox.identities());
        }
        count
    }

    pub fn entry(&self, alert: &Alert, now: Moment) -> InboxEntry {
        let is_ahead = self.next_page() < Some(alert.page) || self.must_read_again();
        (self.inbox).entry(&self.member, alert, is_ahead, self.announcing_time_ms(now))
    }

    /// A later page of a batch may have corrected an alert of which these tell.
    pub fn renew_entries(&self, events: &mut [Event], now: Moment) {
        for event in events {
            if let Event::Shown(entry) | Event::Silent(entry) = event {
                *entry = self.entry(&entry.alert, now);
            }
        }
    }
}
