//! Which pages the phone has: all up to its cursor, and those that came out of order.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{Directories, Header, PageNumber, Round};

use super::batch::Batch;
use super::birth::{Birth, count_back};
use super::edge::Proof;
use super::pull::Sink;
use super::reading::Reading;
use super::repairs::Setback;
use crate::chain::{Cursor, VerifiedPage};
use crate::error::Trouble;
use crate::report::{BacklogOrder, Report, Start};
use crate::transport::Source;

/// 19 MB by default, and over two hours. If a backlog takes longer, the oldest are read again.
const MAX_HELD_PAGES: usize = 4096;
/// As much memory holds so many that came encrypted.
pub(super) const MAX_HELD_ANSWERS: usize = 3 * MAX_HELD_PAGES;

pub(super) struct Progress {
    /// `None` until a new phone has been placed.
    cursor: Option<Cursor>,
    /// The keeper's cursor at the start, which any pages before it must lead up to.
    anchor: Option<Cursor>,
    /// Earlier pages are read only to hide where the keeper stood.
    needed_from: u64,
    birth: Birth,
    /// No earlier page is for this phone.
    since_ms: u64,
    /// The page at the cursor is its first, and has yet to show that it is no later than that.
    is_first_in_doubt: bool,
    /// The oldest page that a source says it holds, if other pages must show whether that can be true.
    claimed_edge: Option<u64>,
    /// It holds until the phone is level.
    backlog_order: BacklogOrder,
    /// Of the last page that came.
    source: Option<Source>,
    /// Past the cursor. The keeper has previewed them, and gets them again in order.
    pages: BTreeMap<u64, (Source, VerifiedPage)>,
    pub batch: Batch,
    /// A certified page did not extend the cursor. Until one does, pages are read only in order.
    is_contradicted: bool,
    /// No page from the cursor on names an older version, as a verified one has shown.
    passed: Option<u32>,
    /// Of the pages that the cursor has moved across.
    count: u64,
}

impl Progress {
    pub fn new(start: &Start) -> Self {
        let cursor = start.cursor.map(|cursor| match cursor.previous {
            Some(_) if start.held_to != Some(cursor.next) => {
                (start.held_to).map_or(with_lookback(cursor), Cursor::starting_at)
            }
            _ => cursor,
        });
        Self {
            cursor: cursor.map(|it| match start.goes_back && start.since_ms.is_none() {
                true => Cursor::well_before(it.next),
                false => it,
            }),
            anchor: start.cursor,
            needed_from: cursor.map_or(0, |it| it.next.0),
            birth: Birth {
                age_ms: start.age_ms.clone(),
                created_ms: start.created_ms,
                aged_ms: start.aged_ms,
                first_day_ms: start.first_day_ms,
            },
            since_ms: start.since_ms.unwrap_or(0),
            is_first_in_doubt: start.since_ms.is_some(),
            claimed_edge: None,
            source: None,
            backlog_order: start.backlog_order,
            pages: BTreeMap::new(),
            batch: Batch::default(),
            is_contradicted: false,
            passed: None,
            count: 0,
        }
    }

    pub fn is_oldest_first(&self) -> bool {
        self.backlog_order == BacklogOrder::OldestFirst
    }

    pub fn may_go_backwards(&self) -> bool {
        self.backlog_order == BacklogOrder::Any
    }

    pub fn note_level(&mut self) {
        self.backlog_order = BacklogOrder::Any;
    }

    pub fn is_placed(&self) -> bool {
        self.cursor.is_some()
    }

    /// Gives a new phone its cursor, if it has seen a page. Call it once the time is known. Returns whether it did.
    pub fn place(&mut self, reading: &Reading) -> bool {
        let Some(newest) = reading.newest().filter(|_| !self.is_placed()) else {
            return false;
        };
        self.since_ms = self.birth.since_ms(reading, &newest);
        self.begin_at(reading, count_back(reading, &newest, self.since_ms));
        self.is_first_in_doubt = true;
        true
    }

    /// Takes a new phone further back if `page`, the one at its cursor, is too late to be its first.
    pub fn begins_earlier(&mut self, reading: &Reading, page: &Header) -> bool {
        self.is_first_in_doubt &= page.number.0 > 0 && reading.time_ms(page) > self.since_ms;
        if self.is_first_in_doubt {
            self.begin_at(reading, count_back(reading, page, self.since_ms));
        }
        self.is_first_in_doubt
    }

    fn begin_at(&mut self, reading: &Reading, first: PageNumber) {
        self.cursor = Some(Cursor::starting_at(first));
        (self.anchor, self.needed_from) = (None, 0);
        reading.report(Report::Placed(first, self.since_ms));
    }

    /// Gives up the pages before `oldest`, which have been shown to be past a retention.
    pub fn skip_pruned(&mut self, reading: &Reading, oldest: &Header) {
        if self.next() >= oldest.number.0 {
            return;
        }
        let missed = self.next().max(self.anchor.map_or(0, |it| it.next.0))..oldest.number.0;
        (self.cursor, self.passed) = (
            Some(Cursor::starting_at(oldest.number)),
            Some(oldest.directory),
        );
        self.is_first_in_doubt = false;
        match reading.time_ms(oldest) {
            _ if missed.is_empty() => {}
            next_ms if next_ms <= self.since_ms => self.begin_at(reading, oldest.number),
            next_ms => reading.report(Report::Pruned(missed, next_ms)),
        }
    }

    /// Goes past the pages up to `last`, which have been shown to wait for the member's word.
    pub fn skip_declined(&mut self, reading: &Reading, last: &Header) {
        let until = Cursor {
            round: last.round.next(),
            ..Cursor::starting_at(last.number.next())
        };
        (self.cursor, self.passed) = (Some(until), Some(last.directory));
        match reading.time_ms(last) {
            _ if self.anchor.is_some_and(|it| it.next >= until.next) => {}
            last_ms if last_ms < self.since_ms => self.begin_at(reading, until.next),
            _ => reading.report(Report::Declined(until, last.directory)),
        }
    }

    pub fn has_claimed_edge(&self) -> bool {
        self.claimed_edge.is_some()
    }

    pub fn take_claimed_edge(&mut self) -> Option<(u64, Source)> {
        let page = self.claimed_edge.take()?;
        Some((page, self.pages.get(&page).map(|it| it.0).or(self.source)?))
    }

    /// Goes back as the keeper does.
    pub fn go_back(&mut self, setback: Setback) {
        let read = self
            .cursor
            .into_iter()
            .chain(self.anchor)
            .max_by_key(|it| it.next);
        self.anchor = match setback {
            Setback::To(repaired) => read.map(|it| {
                if it.next < repaired.next {
                    it
                } else {
                    repaired
                }
            }),
            // Nothing says where the branches parted, so it starts on the first day of its keys.
            Setback::Stranded => {
                (self.birth.age_ms, self.birth.created_ms) = (0..=u64::MAX, 0);
                None
            }
        };
        (self.cursor, self.needed_from) = (self.anchor.map(with_lookback), 0);
        (self.since_ms, self.is_first_in_doubt, self.claimed_edge) = Default::default();
        (self.pages, self.batch, self.is_contradicted, self.passed) = Default::default();
    }

    /// The page at the cursor.
    pub fn next(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.next.0)
    }

    /// The round at which the keeper's cursor stood, if it had read a page.
    pub fn first_round(&self) -> Option<Round> {
        self.anchor.map(|it| it.round).filter(|it| *it > Round(0))
    }

    fn first_round_ms(&self, directories: &Directories) -> Option<u64> {
        Some(
            directories
                .latest()
                .settings
                .round_start_ms(self.first_round()?),
        )
    }

    /// A time that has come, by that round or by the phone's keys.
    pub fn past_ms(&self, directories: &Directories) -> Option<u64> {
        self.first_round_ms(directories).or(self.birth.first_day_ms)
    }

    /// About when the page before the run's first cursor was published.
    pub fn began_ms(&self, directories: &Directories) -> u64 {
        let since_ms = Some(self.since_ms).filter(|ms| *ms > 0);
        let last_ms = self.first_round_ms(directories).map(|ms| ms - 1);
        last_ms.or(since_ms).unwrap_or(self.birth.created_ms)
    }

    pub fn source(&self) -> Option<Source> {
        self.source
    }

    pub fn is_contradicted(&self) -> bool {
        self.is_contradicted
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn passed(&self) -> Option<u32> {
        self.passed
    }

    /// The page after the newest that the phone has.
    pub fn top(&self) -> u64 {
        (self.pages.last_key_value()).map_or(self.next(), |(number, _)| number + 1)
    }

    /// The runs of pages that are missing below the top, oldest first.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        let mut next = self.cursor.map_or(u64::MAX, |cursor| cursor.next.0);
        let gap = |number: &u64| std::mem::replace(&mut next, number + 1)..*number;
        let gaps = self.pages.keys().filter(|_| self.cursor.is_some()).map(gap);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// The nearest that it has before `page`.
    pub fn before(&self, page: u64) -> Option<Header> {
        Some(*self.pages.range(..page).next_back()?.1.1.header())
    }

    /// The nearest that it has from `page` on.
    pub fn from(&self, page: u64) -> Option<Header> {
        Some(*self.pages.range(page..).next()?.1.1.header())
    }

    pub fn lacks(&self, page: u64) -> bool {
        page >= self.next() && !self.pages.contains_key(&page)
    }

    /// The round of the page at the cursor is no earlier than this.
    pub fn round(&self) -> Round {
        self.cursor.map(|it| it.round).unwrap_or_default()
    }

    /// Whether it has pages past the cursor.
    pub fn is_ahead(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Moves the cursor across the pages that now follow it. A failure names the source to blame.
    pub fn release(&mut self, reading: &mut Reading) -> Result<(), (Source, Trouble)> {
        while let Some(cursor) = self.cursor
            && (self.pages.first_key_value()).is_some_and(|(number, _)| *number <= cursor.next.0)
            && self.batch.has_room(reading)
            && let Some((_, (source, page))) = self.pages.pop_first()
        {
            self.batch.count(&page);
            (self.add(reading, source, page)).map_err(|trouble| (source, trouble))?;
        }
        Ok(())
    }

    fn pass(&mut self, reading: &mut Reading, page: VerifiedPage) -> Result<(), Trouble> {
        let Some(mut cursor) = self.cursor else {
            return Ok(());
        };
        // It must also agree with where the keeper's cursor stood.
        let link = page.link();
        let anchor = self.anchor.filter(|it| it.next == link.header.number);
        let agrees = anchor.map_or(Ok(()), |mut anchor| {
            anchor.advance(link, &reading.directories)
        });
        let extended = agrees.and_then(|()| cursor.advance(link, &reading.directories));
        let is_forked = matches!(extended, Err(Trouble::Forked));
        reading
            .repairs
            .note_fork(is_forked.then_some(link.header.number));
        self.is_contradicted = extended.is_err();
        match extended {
            Ok(()) => {
                (self.cursor, self.passed) = (Some(cursor), Some(page.header().directory));
                self.count += 1;
                if page.header().number.0 >= self.needed_from {
                    reading.report(Report::Pages(vec![page]));
                }
                return Ok(());
            }
            Err(Trouble::Forked) => {
                reading.report(Report::Contradiction(page));
                // Pages that were read again may be of the other branch.
                self.cursor = self
                    .anchor
                    .filter(|it| it.next == cursor.next)
                    .or(self.cursor);
            }
            Err(_) => {}
        }
        self.pages.clear();
        extended
    }
}

impl Sink for Progress {
    fn batch(&mut self) -> &mut Batch {
        &mut self.batch
    }

    fn edge(&self, first: u64) -> Option<Range<u64>> {
        let gap = self.gaps().into_iter().find(|it| it.contains(&first));
        (first > self.next() && first < self.top())
            .then(|| first..gap.map_or(first + 1, |gap| gap.end))
    }

    fn skip_to(&mut self, reading: &mut Reading, oldest: &Header) -> Result<(), Trouble> {
        match reading.prove_pruned_before(oldest, []) {
            Proof::Holds => self.skip_pruned(reading, oldest),
            Proof::Needs(_) => self.claimed_edge = Some(oldest.number.0),
            Proof::Fails => return Err(reading.withheld()),
        }
        Ok(())
    }

    fn add(
        &mut self,
        reading: &mut Reading,
        source: Source,
        page: VerifiedPage,
    ) -> Result<(), Trouble> {
        let number = page.header().number.0;
        self.source = Some(source);
        if self.cursor.is_some()
            && number == self.next()
            && !self.begins_earlier(reading, page.header())
        {
            self.pages.remove(&number);
            return self.pass(reading, page);
        } else if number < self.next() || self.is_contradicted {
            return Ok(());
        }
        let most = match page.is_encrypted() {
            true => MAX_HELD_ANSWERS,
            false => MAX_HELD_PAGES,
        };
        let is_new = self.pages.insert(number, (source, page.clone())).is_none();
        // Pages before the keeper's cursor only fill its look-back. Their alerts may have been deleted.
        if is_new && self.anchor.is_none_or(|it| it.next.0 <= number) {
            reading.report(Report::Preview(vec![page]));
        }
        if is_new && self.pages.len() > most {
            self.pages.pop_first();
        }
        Ok(())
    }
}

/// A record's text may lie before it.
fn with_lookback(cursor: Cursor) -> Cursor {
    Cursor::starting_at(PageNumber(cursor.next.0.saturating_sub(LOOKBACK_PAGES)))
}
