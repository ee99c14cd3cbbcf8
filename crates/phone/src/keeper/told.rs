//! What a run has told its app, so that it tells only of changes. Each run tells of all that holds, since
//! the last may have ended first.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use lantern_protocol::OrganizerId;

use super::absence::Absences;
use super::event::Event;
use super::pace::Pace;
use super::status::{OrganizerState, OrganizerStatus};

#[derive(Default)]
pub(super) struct Told {
    /// The versions of the directory, in force and latest, by which `revoked` are so.
    versions: (u32, u32),
    revoked: Vec<OrganizerId>,
    /// Whether the app has heard of those.
    pub has_revoked: bool,
    unreadable: Vec<OrganizerId>,
    off: BTreeSet<OrganizerId>,
    asked: Option<Pace>,
    noticed: Option<Pace>,
    unstored: bool,
}

impl Told {
    /// Whether revocations must be looked at.
    pub fn is_due(&mut self, versions: (u32, u32)) -> bool {
        replace(&mut self.versions, versions) != versions || !self.has_revoked
    }

    /// Each organizer who has left the directory, or has come back.
    pub fn revocations(&mut self, all: Vec<OrganizerStatus>, events: &mut Vec<Event>) {
        let known = take(&mut self.revoked);
        let has_told = replace(&mut self.has_revoked, true);
        for it in all {
            let is_revoked = it.state == OrganizerState::Removed;
            self.revoked.extend(is_revoked.then_some(it.id));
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

    /// Each whose standing has become unreadable.
    pub fn unreadable(&mut self, all: Vec<OrganizerStatus>, events: &mut Vec<Event>) {
        let known = take(&mut self.unreadable);
        for it in (all.into_iter()).filter(|it| it.state == OrganizerState::Unreadable) {
            self.unreadable.push(it.id);
            events.extend((!known.contains(&it.id)).then_some(Event::Unreadable {
                organizer: it.id,
                organizer_name: it.name,
            }));
        }
    }

    pub fn off(&self) -> impl Iterator<Item = OrganizerId> {
        self.off.iter().copied()
    }

    /// Each computer that has gone off or come back.
    pub fn computers(
        &mut self,
        all: Vec<OrganizerStatus>,
        marks: &Absences,
        events: &mut Vec<Event>,
    ) {
        for it in all {
            let was_off = self.off.remove(&it.id);
            self.off.extend(it.off_since_ms.map(|_| it.id));
            // One who is blocked or revoked meanwhile has not come back.
            let is_back = marks.off_since_ms(it.id).is_none() && !it.enrolments.is_empty();
            if (was_off && is_back) || (!was_off && it.off_since_ms.is_some()) {
                events.push(Event::Computer {
                    organizer: it.id,
                    organizer_name: it.name,
                    off_since_ms: it.off_since_ms,
                    watched: it.watched,
                });
            }
        }
    }

    /// It asks and tells again when the terms change or come into force.
    pub fn pace(&mut self, [question, notice]: [Option<Pace>; 2]) -> Option<Event> {
        let news = |told: &mut _, pace: Option<_>| (replace(told, pace) != pace).then_some(pace?);
        (news(&mut self.asked, question).map(Event::PaceQuestion))
            .or_else(|| news(&mut self.noticed, notice).map(Event::PaceNotice))
    }

    /// Whether the storage has begun or ceased to fail.
    pub fn storage(&mut self, failure: &Option<String>) -> Option<Event> {
        let is_news = replace(&mut self.unstored, failure.is_some()) != failure.is_some();
        let event = |cause| Event::CannotStore { cause };
        is_news.then(|| failure.clone().map_or(Event::Stored, event))
    }
}
