//! Whether silence can be trusted: is the phone current, and will its organizers reach it?

use std::collections::BTreeSet;

use lantern_notification::Era;
use lantern_protocol::{Bucket, OrganizerId, PageNumber, SignedDirectory, sizing};
use serde::Serialize;

use super::enrolment::{Enrolment, EnrolmentState, EnrolmentStatus};
use super::event::Event;
use super::member::Left;
use super::pace::PaceStatus;
use super::people::Outlook;
use super::state::{State, shard_of};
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    pub federation: String,
    pub directory_version: u32,
    pub bucket: Bucket,
    /// The cursor. `None` until the phone has reached a relay.
    pub next_page: Option<PageNumber>,
    /// Every alert that was saved by this time is in the inbox.
    pub as_of_ms: Option<u64>,
    /// There may be alerts that the phone has not got. Show this prominently.
    pub cut_off: bool,
    /// That is because its federation needs a newer release.
    pub too_old: bool,
    /// It is also cut off while [`PaceStatus::is_undecided`].
    pub pace: PaceStatus,
    /// How far the phone's clock is ahead of the federation's, if it is wrong by 10 s or more.
    pub clock_ahead_ms: Option<i64>,
    /// Pages that the relays dropped before the phone read them. They may have held alerts.
    pub pruned_pages: u64,
    /// Pages that the cursor has passed must be read again. A run does that.
    pub overflowed: bool,
    /// Pages for which [`crate::Phone::forks`] has evidence.
    pub forked_pages: Vec<PageNumber>,
    /// How often damage to the storage was found. Nothing was lost, unless `damaged` says so.
    pub repairs: u32,
    /// Damage reached both copies of something. The phone reads again all that its keys still open,
    /// but older alerts may be gone.
    pub damaged: bool,
    pub alerts: usize,
    pub organizers: Vec<OrganizerStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrganizerStatus {
    pub id: OrganizerId,
    pub name: String,
    #[serde(rename = "standing")]
    pub state: OrganizerState,
    pub enrolments: Vec<EnrolmentStatus>,
    /// The numbers of those that get no alerts, but whose person has another here that does. They need no warning.
    pub superseded: Vec<u32>,
    pub left: Vec<Left>,
    /// Her computer has been off since then, as far as the pages show. `None` while the phone is cut off.
    pub off_since_ms: Option<u64>,
    /// The member has asked to be warned of that.
    pub watched: bool,
}

/// Whether an organizer's alerts reach this phone, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum OrganizerState {
    Active,
    /// By the member.
    Blocked,
    /// From the federation's directory.
    Removed,
    /// She has not been heard to accept someone's latest reply. Others who share the phone may be enrolled.
    Waiting,
    /// She no longer sends to this phone.
    Unenrolled,
    /// The member has left her.
    Left,
    /// Before record format 4, clocks that were ahead made the phone erase today's key. A new invitation mends that.
    Unreadable,
    /// An enrolment with her is unconfirmed. Her agent mends that by itself, if she still sends to this phone.
    Unconfirmed,
    /// The phone cannot tell whether she still has an enrolment.
    Unknown,
}

impl Status {
    /// Whether no alert means that none was sent.
    pub fn is_healthy(&self) -> bool {
        let is_reached = |it: &OrganizerStatus| {
            it.state == OrganizerState::Active && !(it.watched && it.off_since_ms.is_some())
        };
        let is_chosen = |it: &OrganizerStatus| {
            matches!(it.state, OrganizerState::Blocked | OrganizerState::Left)
        };
        !self.cut_off
            && !self.overflowed
            && self.forked_pages.is_empty()
            && (self.organizers.iter()).all(|it| is_reached(it) || is_chosen(it))
    }
}

impl State {
    pub fn status(&self, now: Moment) -> Status {
        let latest = self.directories.latest();
        let ids = self.member.enrolments.iter().map(|it| it.organizer);
        let ids: BTreeSet<_> = ids
            .chain(self.member.left.iter().map(|it| it.organizer))
            .collect();
        let declined = self.record.owed.declined.as_ref().map(|it| it.from.next);
        Status {
            federation: self.directories.at_time(self.time_ms(now)).name.clone(),
            directory_version: latest.version,
            bucket: self.bucket(),
            next_page: declined.or(self.record.overflow).or(self.next_page()),
            as_of_ms: self.as_of_ms(),
            cut_off: self.current_for_ms(now) == 0,
            too_old: self.is_too_old(),
            pace: self.pace_status(None, now),
            clock_ahead_ms: self.clock_ahead_ms(now),
            pruned_pages: self.record.pruned_pages,
            overflowed: self.has_overflowed(),
            forked_pages: self.forks.iter().map(|fork| fork.page).collect(),
            repairs: self.record.repairs,
            damaged: self.record.damaged,
            alerts: self.inbox.iter().len(),
            organizers: ids.into_iter().map(|id| self.organizer(id, now)).collect(),
        }
    }

    /// The version that it cannot read may have made any page void, so it can vouch for none.
    pub fn is_too_old(&self) -> bool {
        self.record.needed_format > sizing::FORMAT as u8
    }

    /// How much longer the phone counts as in touch. A slow clock cannot put that off, since the time
    /// since the cursor moved counts too.
    pub fn current_for_ms(&self, now: Moment) -> u64 {
        let Some((reached_ms, Some(unmoved_ms))) = self.reached_by_any_run(now) else {
            return 0;
        };
        if self.is_too_old() || self.has_declined() || self.record.is_disputed {
            return 0;
        }
        let (_, gap_ms) = self.gap_after_ms(reached_ms);
        let allowed_ms = (gap_ms + CURRENT_WITHIN_MS).saturating_add(self.pause_ms());
        let age_ms = unmoved_ms.max(self.time_ms(now).saturating_sub(reached_ms));
        let promised_ms = self.promised_for_ms(reached_ms, now).unwrap_or(u64::MAX);
        allowed_ms
            .saturating_sub(age_ms)
            .min(promised_ms)
            .min(self.decided_for_ms(now))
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

    /// The least and the most time from the page of `page_ms` to the next, for which a slower pace may have begun.
    /// Under a budget it may come in any round, or only after the floor's gap.
    fn gap_after_ms(&self, page_ms: u64) -> (u64, u64) {
        let settings = &self.version_of_page_at(page_ms).settings;
        let (round, round_ms) = (settings.round_at(page_ms), u64::from(settings.round_ms));
        let (soonest_ms, latest_ms) = (round_ms * settings.page_rounds(), settings.page_gap_ms());
        let next = self.directories.at_time(page_ms.saturating_add(latest_ms));
        if next.activation <= round {
            return (soonest_ms, latest_ms);
        }
        let shard = shard_of(&self.member, &self.directories);
        let due = next.page_due(shard, round).0 + next.settings.page_rounds();
        let soonest_ms = soonest_ms.max((due - round.0) * round_ms);
        let floor_ms = (next.settings.budget).map_or(soonest_ms, |_| next.settings.page_gap_ms());
        (soonest_ms, latest_ms.max(floor_ms))
    }

    /// Until the page after the one of `page_ms` may be late. That leaves no room for a clock that is
    /// a little fast, so it takes a time that pages have borne out, and a phone that reads without long pauses.
    fn promised_for_ms(&self, page_ms: u64, now: Moment) -> Option<u64> {
        let now_ms = self.known_time_ms(now)?.min(self.time_ms(now));
        let directory = self.version_of_page_at(page_ms);
        let settings = &directory.settings;
        let offer_ms = directory.offer_time_ms(
            settings.shard_of(self.bucket())?,
            settings.round_at(page_ms),
        );
        let (soonest_ms, latest_ms) = self.gap_after_ms(page_ms);
        let late_ms = offer_ms + (soonest_ms + PROMISED_MS).max(latest_ms + PAGE_COMES_WITHIN_MS);
        (self.pause_ms() <= SHORT_PAUSE_MS).then(|| late_ms.saturating_sub(now_ms))
    }

    /// What earlier runs warned of, and still holds.
    pub fn standing_warnings(&self) -> impl Iterator<Item = Event> {
        let forks = self.forks.iter().cloned().map(Event::Fork);
        forks.chain(self.is_too_old().then_some(Event::TooOld))
    }

    /// Tells of each organizer who has left the directory since the last call, or has come back. A
    /// version can come long before it is in force. Each run tells of all, since the last may have ended first.
    pub(super) fn note_revocations(&mut self, now: Moment, events: &mut Vec<Event>) {
        let in_force = self.directories.at_time(self.time_ms(now)).version;
        let versions = (in_force, self.directories.latest().version);
        let has_told = std::mem::replace(&mut self.run.told_revoked, true);
        if std::mem::replace(&mut self.run.versions, versions) == versions && has_told {
            return;
        }
        let known = std::mem::take(&mut self.run.revoked);
        for it in self.status(now).organizers {
            let is_revoked = it.state == OrganizerState::Removed;
            self.run.revoked.extend(is_revoked.then_some(it.id));
            match (known.contains(&it.id), is_revoked) {
                (was, true) if !(was && has_told) => events.push(Event::Revoked {
                    organizer: it.id,
                    organizer_name: it.name,
                }),
                (true, false) if it.state != OrganizerState::Blocked => {
                    events.extend(it.enrolments.into_iter().map(|enrolment| Event::Enrolment {
                        organizer: it.id,
                        organizer_name: it.name.clone(),
                        enrolment,
                    }))
                }
                _ => {}
            }
        }
    }

    /// Tells of each organizer whose standing has become unreadable since the last call.
    pub(super) fn note_unreadable(&mut self, now: Moment, events: &mut Vec<Event>) {
        let known = std::mem::take(&mut self.run.unreadable);
        let unreadable = (self.member.enrolments.iter()).filter(|it| self.is_unreadable(it, now));
        for id in BTreeSet::from_iter(unreadable.map(|it| it.organizer)) {
            let OrganizerStatus { name, state, .. } = self.organizer(id, now);
            if state == OrganizerState::Unreadable {
                self.run.unreadable.push(id);
                events.extend((!known.contains(&id)).then_some(Event::Unreadable {
                    organizer: id,
                    organizer_name: name,
                }));
            }
        }
    }

    pub(super) fn as_of_ms(&self) -> Option<u64> {
        if let Some(declined) = &self.record.owed.declined {
            return declined.as_of_ms;
        }
        let running_ms = self.run_status.map(|it| it.as_of_ms);
        running_ms.or(self.progress.as_of_ms)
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
        let shard = shard_of(&self.member, &self.directories);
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

    pub(super) fn organizer(&self, id: OrganizerId, now: Moment) -> OrganizerStatus {
        let mut versions = self.directories.current_and_coming(self.time_ms(now));
        let listed = versions.find_map(|version| version.organizer(id));
        let entry = listed.or_else(|| {
            self.directories
                .iter()
                .rev()
                .find_map(|it| it.organizer(id))
        });
        let enrolments = self.member.with(id);
        let outlook = self.outlook();
        let status_of = |it: &Enrolment| EnrolmentStatus {
            state: self.member.people.standing(it.number, outlook),
            ..self.member.status_of(it)
        };
        let unblocked = enrolments
            .clone()
            .filter(|it| !it.is_blocked() && !self.is_put_aside(id, it.number));
        let states = unblocked.clone().map(|it| status_of(it).state);
        let any = |state| states.clone().any(|it| it == state);
        // One that waits is only a first try if the same person has a later one.
        let (people, numbers) = (&self.member.people, unblocked.map(|it| it.number));
        let has_later =
            |one| (numbers.clone()).any(|it| it > one && people.is_same_person(one, it));
        let anyone_waits = (numbers.clone())
            .any(|it| people.state(it) == EnrolmentState::Waiting && !has_later(it));
        let left = self.member.leavers().filter(|it| it.organizer == id);
        let have_all_blocked = enrolments.clone().all(Enrolment::is_blocked);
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
                .filter(|it| self.member.is_superseded(it) || self.is_put_aside(id, it.number))
                .map(|it| it.number)
                .collect(),
            enrolments: enrolments.map(status_of).collect(),
            left: left.cloned().collect(),
        }
    }
}
