//! Working out the [status](super::status), and telling the app what is new in it.

use std::collections::BTreeSet;

use lantern_notification::Era;
use lantern_protocol::{OrganizerId, SignedDirectory};

use super::alert::Alert;
use super::enrolment::{Enrolment, EnrolmentState, EnrolmentStatus};
use super::event::Event;
use super::household::Household;
use super::people::Outlook;
use super::state::State;
use super::status::{OrganizerState, OrganizerStatus, Status};
use crate::clock::Moment;

/// How much older than the usual gap between pages the newest may be. It covers the promised 10 s
/// and the round in which that page was made.
const CURRENT_WITHIN_MS: u64 = 12_000;
/// From the first moment at which the next page can have been saved.
const PROMISED_MS: u64 = 10_000;
/// From its offer time, if all is well.
const PAGE_COMES_WITHIN_MS: u64 = 6000;
/// A phone that pauses for longer cannot keep that promise.
const SHORT_PAUSE_MS: u64 = 2400;

impl State {
    pub fn status(&self, now: Moment) -> Status {
        let latest = self.directories.latest();
        let ids = self.member.enrolments.iter().map(|it| it.organizer);
        let ids: BTreeSet<_> = ids
            .chain(self.member.left.iter().map(|it| it.organizer))
            .collect();
        let declined = self.record.owed.declined.as_ref().map(|it| it.from.next);
        let is_blocked = |it: &&(Alert, u64)| self.inbox.is_blocked(&it.0);
        let blocked_alerts = self.inbox.iter().filter(is_blocked).count();
        Status {
            federation: self.directories.at_time(self.time_ms(now)).name.clone(),
            directory_version: latest.version,
            bucket: self.bucket(),
            next_page: declined.or(self.record.overflow).or(self.next_page()),
            as_of_ms: self.as_of_ms(),
            cut_off: self.current_for_ms(now) == 0,
            too_old: self.is_too_old(),
            pace: self.paces(now).status(None),
            clock_ahead_ms: self.clock(now).clock_ahead_ms(),
            pruned_pages: self.record.pruned_pages,
            overflowed: self.has_overflowed(),
            forked_pages: self.forks.iter().map(|fork| fork.page).collect(),
            repairs: self.record.repairs,
            damaged: self.record.damaged,
            alerts: self.inbox.iter().len() - blocked_alerts,
            blocked_alerts,
            shared: self.member.people.is_shared(),
            organizers: ids.into_iter().map(|id| self.organizer(id, now)).collect(),
        }
    }

    /// How much longer the phone counts as in touch. A slow clock cannot put that off, since the time
    /// since the cursor moved counts too.
    pub fn current_for_ms(&self, now: Moment) -> u64 {
        let Some((reached_ms, Some(unmoved_ms))) = self.reached_by_any_run(now) else {
            return 0;
        };
        if self.is_too_old() || self.record.owed.has_declined() || self.record.handed.is_disputed {
            return 0;
        }
        let (_, gap_ms) = self.gap_after_ms(reached_ms);
        let allowed_ms = (gap_ms + CURRENT_WITHIN_MS).saturating_add(self.pause_ms());
        let age_ms = unmoved_ms.max(self.time_ms(now).saturating_sub(reached_ms));
        let promised_ms = self.promised_for_ms(reached_ms, now).unwrap_or(u64::MAX);
        allowed_ms
            .saturating_sub(age_ms)
            .min(promised_ms)
            .min(self.paces(now).decided_for_ms())
    }

    /// How long the phone goes between reads on purpose. With no run, no next read is coming.
    fn pause_ms(&self) -> u64 {
        match self.run.is_on || self.run_status.is_some() {
            true => self.record.pause_ms,
            false => 0,
        }
    }

    /// The plan stands in only where the page is not at hand.
    fn version_of_page_at(&self, page_ms: u64) -> &SignedDirectory {
        let page = self.window.newest().filter(|it| it.time_ms() == page_ms);
        page.map_or(self.directories.at_time(page_ms), |it| it.directory())
    }

    /// The least and the most time from the page of `page_ms` to the next, for which another pace may have begun.
    /// Under a budget it may come in any round, or only after the floor's gap.
    fn gap_after_ms(&self, page_ms: u64) -> (u64, u64) {
        let settings = &self.version_of_page_at(page_ms).settings;
        let (round, round_ms) = (settings.round_at(page_ms), u64::from(settings.round_ms));
        let (soonest_ms, latest_ms) = (round_ms * settings.page_rounds(), settings.page_gap_ms());
        let next = self.directories.at_time(page_ms.saturating_add(latest_ms));
        if next.activation <= round {
            return (soonest_ms, latest_ms);
        }
        let due = next.page_due(self.shard(), round).0 + next.settings.page_rounds();
        let first_ms = (due.max(next.activation.0) - round.0) * round_ms;
        if next.settings.page_rounds() < settings.page_rounds() && first_ms < soonest_ms {
            // A version that relays may not have leaves the pages as they were.
            let is_sure = self.record.handed.is_confirmed(next.version);
            let floor_ms = (next.settings.budget).map_or(0, |_| next.settings.page_gap_ms());
            return (
                first_ms,
                first_ms.max(if is_sure { floor_ms } else { latest_ms }),
            );
        }
        let soonest_ms = soonest_ms.max((due - round.0) * round_ms);
        let floor_ms = (next.settings.budget).map_or(soonest_ms, |_| next.settings.page_gap_ms());
        (soonest_ms, latest_ms.max(floor_ms))
    }

    /// Until the page after the one of `page_ms` may be late. That leaves no room for a clock that is
    /// a little fast, so it takes a time that pages have borne out, and a phone that reads without long pauses.
    fn promised_for_ms(&self, page_ms: u64, now: Moment) -> Option<u64> {
        let now_ms = self.clock(now).known_time_ms()?.min(self.time_ms(now));
        let directory = self.version_of_page_at(page_ms);
        let settings = &directory.settings;
        let shard = settings.shard_of(self.bucket())?;
        let offer_ms = directory.offer_time_ms(shard, settings.round_at(page_ms));
        let (soonest_ms, latest_ms) = self.gap_after_ms(page_ms);
        let late_ms = offer_ms + (soonest_ms + PROMISED_MS).max(latest_ms + PAGE_COMES_WITHIN_MS);
        (self.pause_ms() <= SHORT_PAUSE_MS).then(|| late_ms.saturating_sub(now_ms))
    }

    /// What earlier runs warned of, and still holds.
    pub fn standing_warnings(&self) -> impl Iterator<Item = Event> {
        let forks = self.forks.iter().cloned().map(Event::Fork);
        forks.chain(self.is_too_old().then_some(Event::TooOld))
    }

    pub fn pace_question(&mut self, now: Moment) -> Option<Event> {
        let news = self.paces(now).to_tell();
        self.run.told.pace(news)
    }

    /// A version can come long before it is in force.
    pub(super) fn note_revocations(&mut self, now: Moment, events: &mut Vec<Event>) {
        let in_force = self.directories.at_time(self.time_ms(now)).version;
        if (self.run.told).is_due((in_force, self.directories.latest().version)) {
            let all = self.status(now).organizers;
            self.run.told.revocations(all, events);
        }
    }

    /// Tells of all that has changed for her organizers.
    pub(super) fn note_organizers(&mut self, now: Moment, events: &mut Vec<Event>) {
        self.note_revocations(now, events);
        let unreadable = (self.member.enrolments.iter()).filter(|it| self.is_unreadable(it, now));
        let unreadable = BTreeSet::from_iter(unreadable.map(|it| it.organizer));
        let off = BTreeSet::from_iter(self.absences.off().chain(self.run.told.off()));
        let [unreadable, off] = [unreadable, off]
            .map(|ids| Vec::from_iter(ids.into_iter().map(|id| self.organizer(id, now))));
        self.run.told.unreadable(unreadable, events);
        self.run.told.computers(off, &self.absences, events);
    }

    fn is_unreadable(&self, enrolment: &Enrolment, now: Moment) -> bool {
        let now_ms = self.time_ms(now).max(self.as_of_ms().unwrap_or(0));
        let in_force = self.directories.at_time(now_ms);
        let shard = in_force.settings.shard_of(self.bucket());
        let era = shard.map(|it| Era::of(&self.directories, in_force.version, it));
        let today = (era.unwrap_or(Era::EARLY), now_ms);
        (self.record.erasure).is_unreadable(&self.member, enrolment, today)
    }

    /// With the time since that last changed, if it is known.
    fn reached_by_any_run(&self, now: Moment) -> Option<(u64, Option<u64>)> {
        let Some(run_status) = self.run_status else {
            return Some((self.progress.as_of_ms?, now.since(self.progress.moved)));
        };
        let unmoved_ms = now.uptime_ms.saturating_sub(run_status.moved_uptime_ms);
        Some((run_status.as_of_ms, Some(unmoved_ms)))
    }

    fn outlook(&self) -> Outlook {
        let shard = self.shard();
        let repair =
            (self.directories.repairs(shard)).rfind(|(by, _)| by.voids_pages.contains(&shard));
        Outlook {
            voiding: repair.map(|(by, _)| {
                let era = Era::of(&self.directories, by.version, shard);
                (era, by.settings.round_start_ms(by.activation))
            }),
            as_of_ms: self.as_of_ms().unwrap_or(0),
        }
    }

    fn organizer(&self, id: OrganizerId, now: Moment) -> OrganizerStatus {
        let mut versions = self.directories.current_and_coming(self.time_ms(now));
        let listed = versions.find_map(|version| version.organizer(id));
        let entry =
            listed.or_else(|| (self.directories.iter().rev()).find_map(|it| it.organizer(id)));
        let enrolments = self.member.with(id);
        let outlook = self.outlook();
        let status_of = |it: &Enrolment| EnrolmentStatus {
            state: self.member.people.standing(it.number, outlook),
            ..self.member.status_of(it)
        };
        let unblocked = enrolments
            .clone()
            .filter(|it| !it.blocked && !self.member.is_superseded(it));
        let states = unblocked.clone().map(|it| status_of(it).state);
        let any = |state| states.clone().any(|it| it == state);
        // One that waits is only a first try if the same person has a later one.
        let (people, numbers) = (&self.member.people, unblocked.map(|it| it.number));
        let has_later =
            |one| (numbers.clone()).any(|it| it > one && people.is_same_person(one, it));
        let anyone_waits = (numbers.clone())
            .any(|it| people.state(it) == EnrolmentState::Waiting && !has_later(it));
        let left = self.member.leavers().filter(|it| it.organizer == id);
        let people = Household::of(&self.member, id).statuses(status_of);
        let have_all_blocked = people.iter().all(|it| it.blocked);
        let is_followed = listed.is_some() && !have_all_blocked;
        OrganizerStatus {
            id,
            off_since_ms: (self.absences.off_since_ms(id))
                .filter(|_| is_followed && self.current_for_ms(now) > 0),
            watched: self.watched.contains(&id),
            name: entry.map(|entry| entry.name.clone()).unwrap_or_default(),
            state: match enrolments.clone().next() {
                None => OrganizerState::Left,
                _ if have_all_blocked => OrganizerState::Blocked,
                _ if listed.is_none() => OrganizerState::Removed,
                _ if anyone_waits => OrganizerState::Waiting,
                _ if enrolments.clone().any(|it| self.is_unreadable(it, now)) => {
                    OrganizerState::Unreadable
                }
                _ if any(EnrolmentState::Unconfirmed) => OrganizerState::Unconfirmed,
                _ if any(EnrolmentState::Unknown) => OrganizerState::Unknown,
                _ if any(EnrolmentState::Enrolled) => OrganizerState::Active,
                _ if any(EnrolmentState::Waiting) => OrganizerState::Waiting,
                _ => OrganizerState::Unenrolled,
            },
            superseded: (enrolments.clone())
                .filter(|it| self.member.is_superseded(it))
                .map(|it| it.number)
                .collect(),
            people,
            enrolments: enrolments.map(status_of).collect(),
            left: left.cloned().collect(),
        }
    }
}
