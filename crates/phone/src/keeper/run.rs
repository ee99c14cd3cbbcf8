//! The start and end of a run, and what each of its readers begins with.

use std::collections::BTreeSet;

use lantern_protocol::{Directory, PageNumber};

use super::cursor::CHECKPOINT_PAGES;
use super::event::Event;
use super::record::{Gap, Run};
use super::short_runs::Headway;
use super::state::State;
use super::window::Preview;
use crate::chain::Cursor;
use crate::clock::{Moment, Zone};
use crate::consent::Way;
use crate::options::Reads;
use crate::report::{Choices, Start};

impl State {
    pub fn begin_run(&mut self, reads: Reads, now: Moment) -> Start {
        (self.run, self.run_status, self.unsaved) = (Run::default(), None, true);
        (self.run.is_on, self.run.heard) = (true, now);
        self.run.headway = Headway::new(self.record.stuck_runs, now);
        self.member.forget_ahead();
        // One who joined at the light pace is asked about a later whole one anyway.
        let joined = self.directories.at_time(self.record.created.wall_ms);
        self.consent.wants_light = matches!(reads, Reads::Light(_)) && joined.layout.is_none();
        self.run.choices = self.choices();
        self.announcements.begin_run();
        self.note_revocations(now, &mut Vec::new());
        self.run.told.has_revoked = false;
        self.follow_repairs(self.directories.latest().version, now);
        if std::mem::replace(&mut self.record.may_be_ahead, true) {
            let stored = self.record.checkpoint.cursor.map_or(0, |it| it.next.0);
            let next_checkpoint = PageNumber((stored + 1).next_multiple_of(CHECKPOINT_PAGES));
            self.run.told_until = Some((next_checkpoint, now));
        }
        self.record.pause_ms = reads.pause().as_millis() as u64;
        if let Some(page) = self.record.overflow.take() {
            self.progress.cursor = Some(Cursor::well_before(page));
            self.progress.as_of_ms = None;
            self.checkpoint();
        }
        self.go_back_for_owed(now);
        self.resume_window();
        self.start(now)
    }

    /// For the run that has begun, which otherwise goes by UTC.
    pub fn set_zone(&mut self, zone: Zone) {
        self.run.zone = zone;
    }

    /// What a new reader must start from, if reports have just been found missing, or her choices have changed.
    pub fn go_back(&mut self, now: Moment) -> Option<Start> {
        self.run.gap.take_if(|gap| *gap == Gap::Found)?;
        (self.run.gap, self.run.level, self.run.heard) = (Some(Gap::Asked), false, now);
        self.run.preview = Preview::default();
        self.member.forget_ahead();
        self.run.choices = self.choices();
        self.run.gained = None;
        self.follow_repairs(self.directories.latest().version, now);
        self.go_back_for_owed(now);
        Some(self.start(now))
    }

    fn start(&self, now: Moment) -> Start {
        // A virtual machine that is paused stops its time since boot, and then sets its clock.
        let created = self.record.created;
        let by_wall_ms = now.wall_ms.saturating_sub(created.wall_ms);
        Start {
            directories: self.directories.clone(),
            bucket: self.bucket(),
            cursor: self.progress.cursor,
            unsearched: (self.record.unsearched.as_ref()).map(|it| it.pages(&self.searched)),
            held_to: self.lookback_held_to(),
            since_ms: self.record.owed.since_ms,
            unconfirmed: self.record.handed.unconfirmed,
            choices: self.run.choices.clone(),
            audits: self.record.audits.clone(),
            takes_over: self.run.gap.is_some(),
            goes_back: self.run.hides_place,
            backlog_order: self.run.headway.backlog_order(self.run.level),
            known_ms: self.clock(now).earliest_time_ms().unwrap_or(0),
            age_ms: (now.since(created)).map_or(0..=u64::MAX, |ms| ms..=ms.max(by_wall_ms)),
            trusts_clock: self.clock(now).trusts_clock(),
            created_ms: created.wall_ms,
            aged_ms: now.wall_ms,
            first_day_ms: self.first_owed_ms(),
        }
    }

    /// No alert for her is older. The first day of her keys would show relays when her slip was printed,
    /// so it counts only if they have not dated her join.
    fn first_owed_ms(&self) -> Option<u64> {
        let is_new = self.progress.cursor.is_none() && !self.record.damaged;
        let by_relays_ms = self.record.created_by_relays_ms.filter(|_| is_new);
        Some(self.member.first_day_ms()?.max(by_relays_ms.unwrap_or(0)))
    }

    /// Replicas see a run end, so the next may start there.
    pub fn end_run(&mut self) {
        self.record.may_be_ahead = self.run.told_until.is_some();
        self.checkpoint_search();
        self.checkpoint();
        self.count_run();
        self.run = Run::default();
    }

    pub(super) fn count_run(&mut self) {
        if !self.run.is_on {
            return;
        }
        let Run {
            headway,
            preview,
            level,
            ..
        } = &mut self.run;
        let count = headway.count(*level, preview.newest().is_some());
        self.unsaved |= std::mem::replace(&mut self.record.stuck_runs, count) != count;
    }

    /// When the run began or last got anywhere.
    pub fn heard(&self) -> Moment {
        self.run.heard
    }

    /// Whether this run has dealt with all that was there when it began.
    pub fn has_caught_up(&self) -> bool {
        self.run.level
    }

    pub fn storage_event(&mut self) -> Option<Event> {
        self.run.told.storage(&self.unstored)
    }

    /// An organizer whom she has left keeps her slot until the run ends, so that the moment does not show.
    /// Not so in an encrypted question: relays store that, and its secret would name her channel.
    fn choices(&self) -> Choices {
        let mut followed = self.run.choices.followed.clone();
        if self.reads_encrypted() {
            followed.clear();
        }
        followed.extend(self.member.followed(self.directories.latest()));
        followed.sort();
        followed.dedup();
        let consent = self.consent.following(followed.len());
        Choices { followed, consent }
    }

    /// Call it between a change by the member and the next report. If the reader must read otherwise,
    /// its reports are dropped from here on, and [`State::go_back`] has another begin at the cursor.
    pub fn heed_choices(&mut self) {
        let (directories, told) = (&self.directories, &self.run.choices);
        let planned = directories.current_and_coming(self.progress.as_of_ms.unwrap_or(0));
        let followed = || self.member.followed(directories.latest());
        let lacks_slot = followed().any(|it| !told.followed.contains(&it));
        let is_hers = |it: &_| followed().any(|own| own == *it);
        let has_left = !told.followed.iter().all(is_hers) && self.reads_encrypted();
        let needs_slots = lacks_slot || has_left;
        let consent = self
            .consent
            .following(BTreeSet::from_iter(followed()).len());
        let differs = |version: &Directory| {
            let way = consent.way(directories, version);
            way != told.consent.way(directories, version)
                || consent.trusts(version) != told.consent.trusts(version)
                || (needs_slots && way.is_some_and(Way::is_subscribed))
        };
        if (needs_slots || told.consent != consent)
            && !self.run.is_between_readers()
            && (planned.chain(self.record.owed.versions(directories))).any(|it| differs(it))
        {
            // In a backlog the keeper lags by as much as it has found.
            self.run.hides_place |=
                needs_slots && !self.run.level && self.run.time.newest_ms.is_some();
            self.run.gap = Some(Gap::Found);
        }
    }

    fn reads_encrypted(&self) -> bool {
        let mut planned =
            (self.directories).current_and_coming(self.progress.as_of_ms.unwrap_or(0));
        planned.any(|it| self.consent.way(&self.directories, it) == Some(Way::Encrypted))
    }
}
