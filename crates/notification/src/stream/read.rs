//! Reads a stream: finds a member's records, gathers their runs from the look-back, and verifies them.
//!
//! Until its proof holds, all that she keeps of a run is where she saw her record. So nothing that
//! others publish can spoil it or push it out.

use std::cell::LazyCell;
use std::cmp::Reverse;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use super::column::{self, Back, Digest, Name, Sign, Signs, unmask};
use super::find::{self, Sighting};
use super::gather::{Proved, Run};
use super::rest::Link;
use super::shape::MAX_COLUMNS;
use crate::alert::MAX_MESSAGE_BYTES;
use crate::holder::Holder;
use crate::pair::Day;
use crate::symmetric::hash;
use crate::{Columns, LOOKBACK_PAGES};

/// One name goes on in a column. That this many others seem to is as unlikely, unless it is made so.
const MAX_NAMES: usize = 12;
/// Bounds the searches from later pages that one page out of order can cause.
const MAX_RETRIES: usize = 2 * MAX_COLUMNS;
/// A writer leaves few runs unfinished. Only the organizer can fill this, at the cost of her own oldest.
const MAX_WAITING: usize = 64;
/// So many runs with a rest are remembered, or replays of them could push out one that waits.
const MAX_REMEMBERED: usize = 1024;

/// What a member keeps between pages.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reader {
    /// Her own come first, since anyone in a cohort can make more of its.
    sightings: Vec<Sighting>,
    waiting: Vec<Waiting>,
    /// Each with its record's day and its proof's page.
    remembered: Vec<([u8; 8], Day, u64)>,
    #[serde(skip)]
    tip: Option<Box<Tip>>,
}

/// One that lacks some of its rest.
#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    name: Name,
    link: Link,
    start: Proved,
}

/// The last column that was seen of an unfinished run. It saves going back from each of a long one's.
#[derive(Clone)]
struct Tip {
    name: Name,
    digest: Digest,
    lacking_columns: usize,
}

impl Reader {
    /// Returns what `page` completes, each with the time of its last page. `others` are the pages at hand around it, and are read only if a run needs them.
    pub fn scan<'a>(
        &mut self,
        holders: &[Holder],
        device: &VerifyingKey,
        page: &'a Columns,
        others: impl Iterator<Item = &'a Columns> + Clone,
        is_in_order: bool,
    ) -> Vec<(Proved, u64)> {
        // A page of the backlog may come between two new ones, in which a run has begun and will end.
        let newest = (self.sightings.iter().map(|it| it.page)).fold(page.number(), u64::max);
        (self.sightings).retain(|it| {
            it.page.abs_diff(page.number()) <= LOOKBACK_PAGES
                || newest - it.page <= LOOKBACK_PAGES
                || (is_in_order && it.page > page.number())
        });
        for holder in holders.iter().filter(|_| page.iter().len() > 0) {
            (find::sightings(holder, page).into_iter()).for_each(|it| self.note(it));
        }
        if self.sightings.is_empty() && self.waiting.is_empty() {
            return Vec::new();
        }
        let pages = LazyCell::new(|| {
            let others = others.filter(|it| it.layout == page.layout);
            let mut pages = Vec::from_iter([page].into_iter().chain(others));
            pages.sort_by_key(|it| Reverse(it.number()));
            pages.dedup_by_key(|it| it.number());
            pages
        });
        let pages = || pages.iter().copied();
        let mut proved = self.follow(device, page, pages, &mut { usize::MAX });
        if !is_in_order && self.has_part_in(page) {
            let mut retries = MAX_RETRIES;
            for later in pages().rev().filter(|it| it.number() > page.number()) {
                proved.extend(self.follow(device, later, pages, &mut retries));
            }
        }
        self.sightings.shrink_to_fit();
        proved
    }

    /// How many of her own records wait for the rest of their text.
    pub fn waiting(&self) -> usize {
        self.waiting.iter().filter(|it| !it.start.of_cohort).count()
    }

    pub fn forget_before(&mut self, today: Day) {
        self.sightings.retain(|it| it.day.last_of_wait() >= today);
        self.waiting
            .retain(|it| it.start.day.last_of_wait() >= today);
        self.remembered.retain(|it| it.1.last_of_wait() >= today);
    }

    /// Anyone can publish a copy of a column, and the writer may count on the last.
    fn note(&mut self, new: Sighting) {
        match (self.sightings.iter_mut()).find(|it| it.spot == new.spot && it.name == new.name) {
            Some(held) => held.page = held.page.max(new.page),
            None if new.position.is_some() => self.sightings.push(new),
            None => (self.sightings).insert(
                self.sightings.partition_point(|it| it.position.is_none()),
                new,
            ),
        }
    }

    fn has_part_in(&self, page: &Columns) -> bool {
        page.iter().map(column::split).any(|(salt, payload)| {
            let signs = Signs::new(salt);
            let names = (self.sightings.iter().map(|it| &it.name))
                .chain(self.waiting.iter().map(|it| &it.name));
            names
                .map(|it| signs.of(it))
                .any(|it| is_in(&it, salt, payload))
        })
    }

    /// Takes the runs whose proofs end in `page`, and its pieces of rests. `pages` gives all, newest first.
    fn follow<'a, I: Iterator<Item = &'a Columns>>(
        &mut self,
        device: &VerifyingKey,
        page: &'a Columns,
        pages: impl Fn() -> I,
        searches: &mut usize,
    ) -> Vec<(Proved, u64)> {
        let mut proved = Vec::new();
        let reach = page.number().saturating_sub(LOOKBACK_PAGES)..page.number();
        for (index, column) in page.iter().enumerate() {
            let (salt, payload) = column::split(column);
            let signs = Signs::new(salt);
            for it in (self.waiting.iter_mut()).filter(|it| signs.of(&it.name).goes_on(salt)) {
                let plain = unmask(&it.name, column);
                it.start
                    .message
                    .extend(it.link.take(&plain).unwrap_or_default());
            }
            let mut names = Vec::new();
            for Sighting { name, .. } in &self.sightings {
                let has_room = names.len() < MAX_NAMES + page.layout.cells() / 4;
                if has_room
                    && *searches > 0
                    && is_in(&signs.of(name), salt, payload)
                    && !names.contains(name)
                {
                    names.push(name.clone());
                    *searches -= 1;
                }
            }
            for name in names {
                let earlier = std::iter::once(()).flat_map(|()| pages());
                let earlier = (earlier.filter(|it| reach.contains(&it.number())))
                    .map(|it| (it, it.iter().len()));
                let before = [(page, index)].into_iter().chain(earlier);
                let before =
                    before.flat_map(|(page, end)| (0..end).rev().map(move |it| (page, it)));
                // A tip may be a fake, so it gives way to a start, and to any later column of its name.
                let tip = self.tip.take_if(|it| it.name == name).filter(|it| {
                    signs.of(&name).starts(payload).next().is_none()
                        && Back::from(&name, salt)(&it.digest)
                });
                let run = match tip.map(|it| it.lacking_columns) {
                    Some(lacking) => Err(lacking - 1),
                    None => Run::ending_in(column, before, &name, device, page.layout),
                };
                match run {
                    Ok(run) => self.take(&name, &run, page.number(), &mut proved),
                    Err(lacking_columns @ 2..) => {
                        let digest = page.digests()[index];
                        self.tip = Some(Box::new(Tip {
                            name,
                            digest,
                            lacking_columns,
                        }));
                    }
                    Err(_) => {}
                }
            }
            let whole = self.waiting.extract_if(.., |it| it.link.bytes == 0);
            proved.extend(whole.map(|it| it.start));
        }
        proved.into_iter().map(|it| (it, page.time_ms())).collect()
    }

    /// Opens the run for each record of hers that its proof covers.
    fn take(&mut self, name: &Name, run: &Run, page: u64, proved: &mut Vec<Proved>) {
        let mut opened = Vec::new();
        self.sightings.retain(|it| {
            let start = (it.name == *name).then(|| run.open(it)).flatten();
            start.map(|it| opened.push(it)).is_none()
        });
        let Some(link) = run
            .body
            .last_chunk()
            .filter(|_| run.shape.has_rest)
            .map(Link::decode)
        else {
            return proved.extend(opened);
        };
        let fits = run.shape.message_bytes + usize::from(link.bytes) <= MAX_MESSAGE_BYTES;
        let is_new = self.waiting.iter().all(|it| it.name != *name);
        let Some(start) = opened.pop().filter(|_| fits && is_new) else {
            return;
        };
        let id = hash("remembered", &[&name.0]);
        match self.remembered.iter().find(|it| it.0 == id) {
            Some(first) if first.2 < page => return,
            Some(_) => {}
            None => push_within(&mut self.remembered, (id, start.day, page), MAX_REMEMBERED),
        }
        let name = name.clone();
        push_within(
            &mut self.waiting,
            Waiting { name, link, start },
            MAX_WAITING,
        );
    }
}

fn is_in(sign: &Sign, salt: &column::Salt, payload: &[u8]) -> bool {
    sign.goes_on(salt) || sign.starts(payload).next().is_some()
}

fn push_within<T>(list: &mut Vec<T>, new: T, most: usize) {
    list.push(new);
    list.drain(..list.len().saturating_sub(most));
}
