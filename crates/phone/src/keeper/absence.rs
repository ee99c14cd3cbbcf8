//! Which organizers' computers are off, by the marks of columns that did not come.
//!
//! One leader can mark any column absent. So nothing here reaches the reader or the verdict.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{OrganizerId, PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use super::event::Event;
use super::state::State;
use crate::chain::VerifiedPage;
use crate::clock::Moment;
use crate::error::Error;

/// Five minutes at the whole pace and ten at the light one, by default. That outlasts a new leader or a
/// restart. It is counted in pages, since a stalled shard says nothing of any organizer.
const LEAST_PAGES: u64 = 150;
/// The thinnest link fills one of her channels in every fourth page, or one lane in a cycle. This is
/// two such turns at the light pace, and eight at the whole.
const PATIENCE: u64 = 8;

/// For each organizer whose last column did not come.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Absences(BTreeMap<OrganizerId, Absence>);

#[derive(Serialize, Deserialize)]
struct Absence {
    first: PageNumber,
    since_ms: u64,
    is_long: bool,
}

impl Absences {
    pub(super) fn off_since_ms(&self, organizer: OrganizerId) -> Option<u64> {
        Some(self.0.get(&organizer).filter(|it| it.is_long)?.since_ms)
    }

    pub(super) fn forget_from(&mut self, page: PageNumber) {
        self.0.retain(|_, it| it.first < page);
    }
}

impl State {
    pub fn set_watched(&mut self, id: OrganizerId, watched: bool) -> Result<(), Error> {
        self.member.with(id).next().ok_or(Error::NotJoined(id))?;
        self.watched.retain(|it| *it != id);
        self.watched.extend(watched.then_some(id));
        Ok(())
    }

    /// For each page in order. After a crash some come again.
    pub(super) fn note_marks(&mut self, page: &VerifiedPage) {
        let (absences, number) = (&mut self.absences.0, page.header().number);
        absences.retain(|id, _| self.member.with(*id).next().is_some());
        for followed @ (id, _) in self.member.followed(page.directory()) {
            match page.has_column_of(followed) {
                Some(true) if absences.get(&id).is_some_and(|it| it.first <= number) => {
                    self.unsaved |= absences.remove(&id).is_some_and(|it| it.is_long);
                }
                Some(false) => {
                    let absence = absences.entry(id).or_insert(Absence {
                        first: number,
                        since_ms: page.time_ms(),
                        is_long: false,
                    });
                    if number.0 >= absence.first.0 + patience(page.directory(), id) {
                        self.unsaved |= !std::mem::replace(&mut absence.is_long, true);
                    }
                }
                _ => {}
            }
        }
    }

    /// Tells of each computer that has gone off or come back since this run last called it.
    pub(super) fn note_absences(&mut self, now: Moment, events: &mut Vec<Event>) {
        let long = self.absences.0.iter().filter(|it| it.1.is_long);
        for id in BTreeSet::from_iter(long.map(|it| it.0).chain(&self.run.off).copied()) {
            let (it, was_off) = (self.organizer(id, now), self.run.off.remove(&id));
            self.run.off.extend(it.off_since_ms.map(|_| id));
            // One who is blocked or revoked meanwhile has not come back.
            let is_back = self.absences.off_since_ms(id).is_none() && !it.enrolments.is_empty();
            if (was_off && is_back) || (!was_off && it.off_since_ms.is_some()) {
                events.push(Event::Computer {
                    organizer: id,
                    organizer_name: it.name,
                    off_since_ms: it.off_since_ms,
                    watched: it.watched,
                });
            }
        }
    }
}

/// The pages for which a running agent may have no column that this phone sees.
fn patience(directory: &SignedDirectory, id: OrganizerId) -> u64 {
    let turn_pages = match &directory.layout {
        Some(layout) => layout.of(id).len(),
        None => (directory.turns().len()).div_ceil(directory.settings.pace.into()),
    };
    LEAST_PAGES.max(PATIENCE * turn_pages as u64)
}
