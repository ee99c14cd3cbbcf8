//! Which organizers' computers are off, by the marks of columns that did not come.
//!
//! One leader can mark any column absent. So nothing here reaches the reader or the verdict.

use std::collections::BTreeMap;

use lantern_protocol::{OrganizerId, PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use super::member::Member;
use crate::chain::VerifiedPage;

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
    pub fn off_since_ms(&self, organizer: OrganizerId) -> Option<u64> {
        Some(self.0.get(&organizer).filter(|it| it.is_long)?.since_ms)
    }

    pub fn forget_from(&mut self, page: PageNumber) {
        self.0.retain(|_, it| it.first < page);
    }

    pub fn off(&self) -> impl Iterator<Item = OrganizerId> {
        self.0.iter().filter(|it| it.1.is_long).map(|it| *it.0)
    }

    /// For each page in order. After a crash some come again. Returns whether that must be stored.
    pub fn note_marks(&mut self, member: &Member, page: &VerifiedPage) -> bool {
        let (absences, number, mut has_changed) = (&mut self.0, page.header().number, false);
        absences.retain(|id, _| member.with(*id).next().is_some());
        for followed @ (id, _) in member.followed(page.directory()) {
            match page.has_column_of(followed) {
                Some(true) if absences.get(&id).is_some_and(|it| it.first <= number) => {
                    has_changed |= absences.remove(&id).is_some_and(|it| it.is_long);
                }
                Some(false) => {
                    let absence = absences.entry(id).or_insert(Absence {
                        first: number,
                        since_ms: page.time_ms(),
                        is_long: false,
                    });
                    if number.0 >= absence.first.0 + patience(page.directory(), id) {
                        has_changed |= !std::mem::replace(&mut absence.is_long, true);
                    }
                }
                _ => {}
            }
        }
        has_changed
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
