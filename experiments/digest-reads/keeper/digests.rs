//! The keeper's side of light reads: which columns the member wants, and what the fetched ones hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lantern_notification::{Columns, LOOKBACK_PAGES, Layout, Want};
use lantern_protocol::PageNumber;

use super::member::{Found, Member, Pass};
use super::rank::{Rank, Wasted};
use super::window::Devices;
use crate::chain::{ChainedDigest, ColumnId};
use crate::options::MAX_TICK_COLUMNS;

/// The digests that the reader can still fetch from, and [`LOOKBACK_PAGES`] before them, so that a
/// text which is out of reach is noticed.
#[derive(Default)]
pub(super) struct Digests {
    /// Consecutive. Those that the last fetch did not cover are one replica's word.
    pages: VecDeque<ChainedDigest>,
    wanted: BTreeMap<ColumnId, Rank>,
    wasted: Wasted,
    /// Fetched, or reported as missed.
    done: BTreeSet<ColumnId>,
    /// The reader is about to read these in the open.
    repeats: BTreeSet<ColumnId>,
    /// One column each. A record that is opened later may find its text here.
    fetched: Vec<Columns>,
    /// The first page with a wanted column that has gone out of reach, until it is reported.
    missed: Option<PageNumber>,
    /// Records before this page have been dealt with. Only texts are wanted there, since a new day's
    /// or a new enrolment's key would match some tags by chance.
    records_from: PageNumber,
    devices: Devices,
}

impl Digests {
    pub fn with_records_from(records_from: PageNumber) -> Self {
        Self {
            records_from,
            ..Self::default()
        }
    }

    /// Forgets this page and those after it.
    pub fn go_back_to(&mut self, page: PageNumber) {
        self.keep(PageNumber(0)..page);
        self.records_from = self.records_from.min(page);
    }

    pub fn is_complete(&self) -> bool {
        self.needed().next().is_none()
    }

    /// The wanted columns without which the member would lack something, oldest first.
    fn needed(&self) -> impl Iterator<Item = &ColumnId> {
        self.wanted
            .iter()
            .filter(|(_, rank)| rank.is_needed())
            .map(|(id, _)| id)
    }

    /// Adds the next digests, in place of any that they contradict.
    pub fn add(
        &mut self,
        (member, pass): (&mut Member, Pass),
        digests: Vec<ChainedDigest>,
        repeats: Vec<ColumnId>,
    ) {
        for page in digests {
            let number = page.number();
            if self
                .page(number)
                .is_some_and(|held| held.link() == page.link())
            {
                continue;
            }
            self.keep(PageNumber(0)..number);
            if (self.pages.back()).is_some_and(|last| last.number().next() != number) {
                self.give_up_before(number);
                self.keep(number..number);
            }
            self.pages.push_back(page);
            self.want(member, pass, self.pages.len() - 1);
        }
        self.repeats = repeats.into_iter().collect();
    }

    /// Scans the columns of a fetch over pages from `oldest` on. Nothing earlier can be fetched now.
    pub fn scan(
        &mut self,
        (member, pass): (&mut Member, Pass),
        columns: Vec<(ColumnId, Vec<u8>)>,
        oldest: PageNumber,
    ) -> Vec<Found> {
        let (mut alerts, mut any_wanted) = (Vec::new(), false);
        for (id, column) in columns {
            let rank = self.wanted.get(&id).copied();
            let is_wanted = rank.is_some();
            let Some(page) = self.page(id.page).cloned() else {
                continue;
            };
            // Cover is dropped. A repeat may turn out to hold a text.
            if is_wanted || self.repeats.contains(&id) {
                self.devices.set(page.directory());
                let layout = Layout::of(&page.directory().settings);
                let column = Columns::new(id.page.0, page.time_ms(), layout, column.into())
                    .in_era(page.era());
                let found = member.scan_columns(
                    &self.devices,
                    |_| column.clone(),
                    |_| self.fetched.clone(),
                    pass,
                );
                if let Some(rank) = rank.filter(|_| found.is_empty()) {
                    self.wasted.note(id.page, rank);
                }
                alerts.extend(found);
                self.fetched.push(column);
                self.done.insert(id);
            }
            any_wanted |= is_wanted;
        }
        self.give_up_before(oldest);
        self.records_from = self.records_from.max(oldest);
        self.wasted.forget_before(oldest);
        // An opened record points to more columns, and a finished one no longer does.
        if any_wanted {
            self.wanted.clear();
            (0..self.pages.len()).for_each(|index| self.want(member, pass, index));
        }
        self.give_up_before(oldest);
        self.keep(PageNumber(oldest.0.saturating_sub(LOOKBACK_PAGES))..PageNumber(u64::MAX));
        alerts
    }

    pub fn take_missed(&mut self) -> Option<PageNumber> {
        self.missed.take()
    }

    /// A phone that `dozes` finds her own records beside the cohort's, which is one fetch for their three.
    pub fn wanted(&self, dozes: bool) -> Vec<ColumnId> {
        let cohorts_first = self.wasted.is_bearable().map(|it| it && dozes);
        let private = |(id, _): &(&ColumnId, _)| !self.repeats.contains(id);
        let mut wanted: Vec<_> = self.wanted.iter().filter(private).collect();
        wanted.sort_by_key(|(_, rank)| rank.order(cohorts_first));
        let first = wanted.into_iter().take(2 * MAX_TICK_COLUMNS);
        first.map(|(column, _)| *column).collect()
    }

    /// The newest page before `end` up to which nothing is wanted.
    pub fn complete_to(&self, end: PageNumber) -> Option<&ChainedDigest> {
        let end = self
            .needed()
            .next()
            .map_or(end, |column| column.page.min(end));
        self.pages.iter().rev().find(|page| page.number() < end)
    }

    pub fn page(&self, number: PageNumber) -> Option<&ChainedDigest> {
        let index = number.0.checked_sub(self.pages.front()?.number().0)?;
        self.pages.get(usize::try_from(index).ok()?)
    }

    fn want(&mut self, member: &mut Member, pass: Pass, index: usize) {
        let page = &self.pages[index];
        self.devices.set(page.directory());
        for (id, want, is_blocked) in member.wanted(&self.devices, page, pass) {
            let is_old = id.page < self.records_from && matches!(want, Want::Record { .. });
            if !is_old && !self.done.contains(&id) {
                (self.wanted.entry(id).or_default()).add(id.page, want, is_blocked);
            }
        }
    }

    /// One that was not needed is not done with: a record of her own may yet turn out to link to it.
    fn give_up_before(&mut self, oldest: PageNumber) {
        let late = |id: &ColumnId, _: &mut Rank| id.page < oldest;
        for (id, rank) in self.wanted.extract_if(.., late) {
            if rank.is_needed() {
                self.done.insert(id);
                self.missed = Some(self.missed.unwrap_or(id.page).min(id.page));
            }
        }
    }

    fn keep(&mut self, pages: Range<PageNumber>) {
        self.pages.retain(|page| pages.contains(&page.number()));
        self.wanted.retain(|id, _| pages.contains(&id.page));
        self.done.retain(|id| pages.contains(&id.page));
        (self.fetched).retain(|column| pages.contains(&PageNumber(column.number())));
    }
}
