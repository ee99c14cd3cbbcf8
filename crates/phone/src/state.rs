//! The keeper's side of a phone, free of I/O: what each report from the reader changes.

use std::ops::Range;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{Bucket, Directories, PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use crate::chain::{ChainedDigest, Cursor};
use crate::digests::Digests;
use crate::reader::{Lane, Report, Start, Wanted};
use crate::{Alert, Error, Member, Reads, Source, Trouble, VerifiedPage, Window};

/// Enough to prove the point. Replicas that fork at will must not fill the phone.
const MAX_FORKS: usize = 8;
/// Whole reads that make up for light ones start at a multiple of this, so that a replica learns
/// only roughly when the member had a burst.
const REREAD_STEP_PAGES: u64 = 2048;

/// Something that a running phone has stored, or has noticed.
#[derive(Debug)]
pub enum Event {
    /// A new alert is in the inbox.
    Shown(Alert),
    /// The cursor passed this page. These come in order, each after the alerts that it completed.
    Page(VerifiedPage),
    /// No recent page has come. Until the next [`Event::Current`], silence means nothing.
    CutOff,
    /// The phone has caught up, at the start of a run or after being cut off. With light reads its
    /// time depends on what came, so nothing visible may follow from it, stopping the run included.
    Current,
    /// The phone left a source for another.
    Switched {
        from: Source,
        trouble: Trouble,
    },
    Fork(Fork),
    /// These pages were past the federation's retention before the phone could read them.
    Pruned(Range<u64>),
    /// More came at once than light reads could fetch. A run with whole reads gets the rest.
    Overflow,
    Directory(SignedDirectory),
}

/// Proof for anyone that two histories were certified, so a replica lied: `offered` is the page after
/// `held`, but names another head as its predecessor. Both are in their wire format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    pub page: PageNumber,
    pub held: Vec<u8>,
    pub offered: Vec<u8>,
}

/// All that a phone knows.
pub(crate) struct State {
    pub directories: Directories,
    pub record: Record,
    pub inbox: Vec<Alert>,
    pub forks: Vec<Fork>,
    /// The pages up to the cursor.
    pub window: Window,
    pub run: Run,
}

/// What lasts for one run and is never stored.
#[derive(Default)]
pub(crate) struct Run {
    /// The newest pages, while the cursor is far behind them. They are read again in order.
    preview: Window,
    /// Indexed by lane.
    digests: [Digests; 2],
    wanted: Wanted,
    level: bool,
}

/// The small part of the state that changes with every page, and is stored whole.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub member: Member,
    /// On the phone's clock.
    pub created_ms: u64,
    /// `None` until the phone has seen a first page.
    pub cursor: Option<Cursor>,
    /// The time of the page before the cursor.
    pub as_of_ms: Option<u64>,
    /// When the cursor last moved, on the phone's clock.
    pub moved_ms: u64,
    pub pruned_pages: u64,
    /// The first page with a wanted column that light reads did not fetch.
    pub overflow: Option<PageNumber>,
    /// How long the last run went between reads on purpose.
    pub pause_ms: u64,
}

impl Record {
    pub fn new(member: Member, cursor: Option<Cursor>, now_ms: u64) -> Self {
        Self {
            member,
            created_ms: now_ms,
            cursor,
            as_of_ms: None,
            moved_ms: 0,
            pruned_pages: 0,
            overflow: None,
            pause_ms: 0,
        }
    }
}

impl State {
    pub fn new(directories: Directories, record: Record) -> Self {
        Self {
            directories,
            record,
            inbox: Vec::new(),
            forks: Vec::new(),
            window: Window::default(),
            run: Run::default(),
        }
    }

    pub fn bucket(&self) -> Bucket {
        self.record.member.bucket(self.directories.latest())
    }

    pub fn begin_run(&mut self, reads: Reads) -> Start {
        self.run = Run::default();
        self.record.pause_ms = reads.pause().as_millis() as u64;
        if let Some(page) = self
            .record
            .overflow
            .take_if(|_| !matches!(reads, Reads::Light(_)))
        {
            let step = page.0.saturating_sub(LOOKBACK_PAGES) / REREAD_STEP_PAGES;
            self.record.cursor = Some(Cursor::starting_at(PageNumber(step * REREAD_STEP_PAGES)));
        }
        Start {
            directories: self.directories.clone(),
            bucket: self.bucket(),
            cursor: self.record.cursor,
            created_ms: self.record.created_ms,
            wanted: self.run.wanted.clone(),
        }
    }

    /// Whether this run has dealt with all that was there when it began.
    pub fn has_caught_up(&self) -> bool {
        self.run.level && self.run.wanted.lock()[Lane::InOrder as usize].is_empty()
    }

    pub fn apply(
        &mut self,
        report: Report,
        now_ms: u64,
        events: &mut Vec<Event>,
    ) -> Result<(), Error> {
        match report {
            Report::Placed(first) => self.record.cursor = Some(Cursor::starting_at(first)),
            Report::Pages(pages) => {
                pages
                    .into_iter()
                    .for_each(|page| self.advance(page, now_ms, events));
                self.record.moved_ms = now_ms;
            }
            Report::Preview(pages) => {
                for page in pages {
                    self.run.preview.push(page);
                    let alerts = self.record.member.scan(&self.run.preview);
                    self.show(alerts, events);
                }
            }
            Report::Pruned(pages) => {
                self.move_cursor(Cursor::starting_at(PageNumber(pages.end)));
                self.record.pruned_pages += pages.end - pages.start;
                events.push(Event::Pruned(pages));
            }
            Report::Digests {
                lane,
                digests,
                repeats,
            } => {
                let held = &mut self.run.digests[lane as usize];
                held.add(&mut self.record.member, digests, repeats);
                self.run.wanted.lock()[lane as usize] = held.wanted();
            }
            Report::Columns {
                lane,
                columns,
                pages,
            } => {
                let held = &mut self.run.digests[lane as usize];
                let alerts = held.scan(&mut self.record.member, columns, pages.start);
                self.run.wanted.lock()[lane as usize] = held.wanted();
                self.show(alerts, events);
                if lane == Lane::InOrder {
                    self.settle(pages.end, now_ms, events);
                }
            }
            Report::Level => self.run.level = true,
            Report::Contradiction(offered) => self.keep_evidence(&offered, events),
            Report::Directory(directory) => self.add_directory(directory, events)?,
            Report::Left(from, trouble) => events.push(Event::Switched { from, trouble }),
        }
        Ok(())
    }

    pub fn add_directory(
        &mut self,
        directory: SignedDirectory,
        events: &mut Vec<Event>,
    ) -> Result<(), Error> {
        if self.directories.add(directory.clone())? {
            events.push(Event::Directory(directory));
        }
        Ok(())
    }

    fn advance(&mut self, page: VerifiedPage, now_ms: u64, events: &mut Vec<Event>) {
        self.window.push(page.clone());
        let alerts = self.record.member.scan(&self.window);
        self.show(alerts, events);
        self.forget_before(page.time_ms(), now_ms);
        self.record.cursor = Some(Cursor::after(page.link()));
        self.record.as_of_ms = Some(page.time_ms());
        if self
            .run
            .preview
            .newest()
            .is_some_and(|seen| seen.header().number <= page.header().number)
        {
            self.run.preview = Window::default();
        }
        events.push(Event::Page(page));
    }

    /// Moves the cursor up to what light reads still hold, after a fetch over pages before `end`.
    fn settle(&mut self, end: PageNumber, now_ms: u64, events: &mut Vec<Event>) {
        let digests = &mut self.run.digests[Lane::InOrder as usize];
        if let Some(page) = digests.take_missed() {
            events.extend(self.record.overflow.is_none().then_some(Event::Overflow));
            self.record.overflow = Some(self.record.overflow.unwrap_or(page).min(page));
        }
        let Some(oldest) = digests.oldest().cloned() else {
            return;
        };
        let as_of_ms = digests.complete_to(end).map(ChainedDigest::time_ms);
        if as_of_ms > self.record.as_of_ms {
            (self.record.as_of_ms, self.record.moved_ms) = (as_of_ms, now_ms);
        }
        self.move_cursor(Cursor::before(oldest.link()));
        self.forget_before(oldest.time_ms(), now_ms);
    }

    /// Erasing cannot be undone, so neither the relays' clock nor the phone's decides it alone.
    fn forget_before(&mut self, page_ms: u64, now_ms: u64) {
        if self.record.overflow.is_none() {
            self.record.member.forget_before(page_ms.min(now_ms));
        }
    }

    fn move_cursor(&mut self, to: Cursor) {
        if self
            .record
            .cursor
            .is_none_or(|cursor| cursor.next < to.next)
        {
            self.record.cursor = Some(to);
        }
    }

    fn show(&mut self, alerts: Vec<Alert>, events: &mut Vec<Event>) {
        self.inbox.extend_from_slice(&alerts);
        events.extend(alerts.into_iter().map(Event::Shown));
    }

    fn keep_evidence(&mut self, offered: &VerifiedPage, events: &mut Vec<Event>) {
        let page = offered.header().number;
        let is_new = self.forks.len() < MAX_FORKS && self.forks.iter().all(|f| f.page != page);
        let before = self
            .window
            .newest()
            .filter(|held| held.header().number.next() == page);
        if let Some(held) = before.filter(|_| is_new) {
            let held = held.certified().encode().into();
            let fork = Fork {
                page,
                held,
                offered: offered.certified().encode().into(),
            };
            self.forks.push(fork.clone());
            events.push(Event::Fork(fork));
        }
    }
}
