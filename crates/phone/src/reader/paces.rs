//! Which version of the directory a page names, and so how it is read, before the phone has it.
//!
//! This decides only which way is tried first. Verified pages and the directory's plan give a guess, and a
//! relay that is asked in the wrong way corrects it. A page is read or skipped only under the version that it is certified to name.

use std::collections::BTreeMap;

use lantern_protocol::feed::RECENT_PAGES;
use lantern_protocol::{Header, LayoutId};

use super::progress::Progress;
use super::reading::Reading;
use crate::consent::Way;
use crate::transport::Source;

/// The pages that a run reads before its cursor are seldom older than this.
const LOOKBACK_MS: u64 = 86_400_000;
/// What a clock that is trusted may be slow by.
const EARLY_MS: u64 = 5000;

/// A relay's word that a page names this version.
#[derive(Clone, Copy)]
pub(super) struct Hint {
    pub version: u32,
    pub source: Source,
}

pub(super) struct Paces {
    /// The oldest that a page from the cursor on is thought to name, until one has passed.
    oldest: u32,
    /// About the newest page, with the newest that had been verified by then.
    newest: Option<(Hint, Option<Header>)>,
    /// About pages of the backlog.
    hints: BTreeMap<u64, Hint>,
}

impl Paces {
    pub fn new(reading: &Reading, progress: &Progress) -> Self {
        let since_ms = progress
            .began_ms(&reading.directories)
            .saturating_sub(LOOKBACK_MS);
        Self {
            oldest: reading.directories.at_time(since_ms).version,
            newest: None,
            hints: BTreeMap::new(),
        }
    }

    /// That of the next new page.
    pub fn of_newest(&self, reading: &Reading) -> u32 {
        let hint = (self.newest).filter(|(it, _)| may_be_newest(reading, it.version));
        let named = (hint.map(|(it, _)| it.version)).or(reading.newest().map(|it| it.directory));
        let by_clock = reading.directories.at_time(reading.federation_ms()).version;
        match named {
            Some(version) if reading.way(version).is_some() => version,
            // A phone that reads nothing has no pages to tell it of the next change.
            _ => by_clock.max(named.unwrap_or(0)),
        }
    }

    /// The source of the last hint, if no page has come since and this one names another layout. A relay that is
    /// left behind at a change would otherwise send the phone back to the old pace each time that she comes to it.
    pub fn belied_by(&self, reading: &Reading, hint: Hint) -> Option<Source> {
        let (last, then) = self.newest?;
        let differs = layout(reading, last.version) != layout(reading, hint.version);
        (differs && then == reading.newest()).then_some(last.source)
    }

    /// Returns false for a hint that cannot be true, and for a source's second with no page between.
    pub fn hint_newest(&mut self, reading: &Reading, hint: Hint) -> bool {
        let is_second = (self.newest).is_some_and(|(it, then)| {
            it.source == hint.source && then == reading.newest() && it.version != hint.version
        });
        let is_taken = !is_second && may_be_newest(reading, hint.version);
        self.newest = is_taken.then_some((hint, reading.newest()));
        is_taken && self.of_newest(reading) == hint.version
    }

    /// That of a page which the phone lacks.
    pub fn of_page(&self, reading: &Reading, progress: &Progress, page: u64) -> u32 {
        let hint = self
            .hints
            .range(progress.next().min(page)..=page)
            .next_back();
        let hint = hint.map(|(page, it)| (*page, it.version));
        let before = progress.before(page).map(|it| (it.number.0, it.directory));
        let after = progress.from(page);
        match (hint.max(before), after) {
            (Some((number, version)), _) if number == page => version,
            (_, Some(after)) if page + RECENT_PAGES >= progress.top() && page > progress.next() => {
                after.directory
            }
            (Some((_, version)), _) => version,
            (None, _) => (progress.passed()).unwrap_or_else(|| {
                let directories = &reading.directories;
                let planned = directories.at_time(progress.began_ms(directories)).version;
                // A version may be published late, or never.
                let planned = after.map_or(planned, |it| planned.min(it.directory));
                // Only a way that is tried can be corrected.
                let readable = (1..=planned).rfind(|it| reading.way(*it).is_some());
                readable.unwrap_or(planned)
            }),
        }
    }

    /// An earlier hint about that page led here. Returns its source if they disagree, since one has lied.
    pub fn hint_page(
        &mut self,
        reading: &Reading,
        progress: &Progress,
        page: u64,
        hint: Hint,
    ) -> Option<Source> {
        self.hints.retain(|page, _| *page >= progress.next());
        self.hint_backlog(hint);
        let earlier = self.hints.insert(page, hint)?;
        (layout(reading, earlier.version) != layout(reading, hint.version))
            .then_some(earlier.source)
    }

    /// For a hint about some page that the phone lacks. Returns whether it is older than any was thought to be.
    pub fn hint_backlog(&mut self, hint: Hint) -> bool {
        let is_older = hint.version < self.oldest;
        self.oldest = self.oldest.min(hint.version);
        is_older
    }

    /// Whether some page from the cursor up to the newest may be one that is not read whole.
    pub fn is_mixed(&self, reading: &Reading, progress: &Progress) -> bool {
        let newest = self.of_newest(reading);
        (progress.passed().unwrap_or(self.oldest).min(newest)..=newest)
            .any(|version| reading.way(version) != Some(Way::Whole))
    }
}

pub(super) fn layout(reading: &Reading, version: u32) -> Option<LayoutId> {
    reading.directories.version(version)?.layout_id()
}

/// A hint that a page waits for the member's word holds that page up, so it must fit the pages around it.
pub(super) fn may_name(reading: &Reading, progress: &Progress, page: u64, version: u32) -> bool {
    // A hint may come after the cursor has passed its page.
    let passed = progress.passed().filter(|_| page >= progress.next());
    let before = progress.before(page).map(|it| it.directory).or(passed);
    reading.way(version).is_some()
        || (reading.directories.version(version).is_some()
            && before <= Some(version)
            && progress
                .from(page)
                .is_none_or(|after| version <= after.directory))
}

fn may_be_newest(reading: &Reading, version: u32) -> bool {
    // A stalled shard makes a right clock seem fast.
    let now_ms = reading.federation_ms().max(reading.now_ms());
    let has_begun = |round| reading.settings().round_start_ms(round) <= now_ms + EARLY_MS;
    reading.newest().is_none_or(|it| it.directory <= version)
        && (reading.directories.version(version))
            .is_some_and(|it| !reading.timetable.trusts_clock() || has_begun(it.activation))
}
