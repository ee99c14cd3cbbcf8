//! Pages before the cursor that the member may still be owed.
//!
//! A new phone's first page is a guess until a certified one has borne it out. And the cursor goes on
//! past pages that wait for her word, so that later alerts do not. No key is erased meanwhile, and once
//! she has answered, the cursor goes back.

use std::collections::BTreeSet;

use lantern_protocol::{Directories, PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use crate::chain::{Cursor, VerifiedPage};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Owed {
    /// The phone's first page has yet to be shown to be no later than this.
    pub(super) since_ms: Option<u64>,
    /// Release 0.6.0 had read up to this page.
    pub(super) read_to: PageNumber,
    pub(super) declined: Option<Declined>,
    /// The version of a page past the cursor that waits for her word too.
    pub(super) unplanned: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Declined {
    /// Where the cursor stood before the first of them.
    pub from: Cursor,
    pub as_of_ms: Option<u64>,
    /// After the last.
    pub until: Cursor,
    pub count: u64,
    /// Versions that some of them name.
    versions: BTreeSet<u32>,
}

impl Owed {
    /// The cursor passes pages of which the last names `version`.
    pub fn decline(&mut self, [from, until]: [Cursor; 2], as_of_ms: Option<u64>, version: u32) {
        let declined = self.declined.get_or_insert(Declined {
            from,
            as_of_ms,
            until,
            count: 0,
            versions: BTreeSet::new(),
        });
        (declined.until, self.since_ms) = (until, None);
        declined.count += until.next.0 - from.next.0;
        declined.versions.insert(version);
    }

    pub fn has_declined(&self) -> bool {
        self.declined.is_some()
    }

    /// The versions that the pages which the cursor has passed name.
    pub fn declined_versions(&self) -> impl Iterator<Item = u32> {
        (self.declined.iter()).flat_map(|it| it.versions.iter().copied())
    }

    /// All that wait for her word.
    pub fn versions<'a>(&self, all: &'a Directories) -> impl Iterator<Item = &'a SignedDirectory> {
        (self.declined_versions().chain(self.unplanned)).filter_map(|it| all.version(it))
    }

    /// For each page in order. Returns whether that changes anything.
    pub fn note_page(&mut self, page: &VerifiedPage) -> bool {
        let is_passed = |it: &mut u32| *it <= page.header().directory;
        self.since_ms.take().is_some() | self.unplanned.take_if(is_passed).is_some()
    }

    /// Whether relays that have this page have dropped all the declined ones.
    pub fn is_too_late(&self, all: &Directories, page: &VerifiedPage) -> bool {
        self.declined.as_ref().is_some_and(|it| {
            let pages = page.header().number.0.saturating_sub(it.until.next.0);
            pages >= all.kept_pages(page.directory(), page.header().round)
        })
    }

    /// Where the cursor must go back to, and the time of the page before that.
    pub fn go_back(&mut self, cursor: Cursor, may_read: bool) -> Option<(Cursor, Option<u64>)> {
        // A cursor that has gone back further comes to them again.
        self.declined.take_if(|it| cursor.next <= it.from.next);
        if let Some(it) = (self.declined).take_if(|it| may_read || cursor.next < it.until.next) {
            return Some((it.from, it.as_of_ms));
        }
        let before = Cursor::starting_at(PageNumber(cursor.next.0.saturating_sub(1)));
        (self.since_ms.is_some() && cursor.previous.is_some()).then_some((before, None))
    }
}
