//! Answering for pages that this replica lacks, since a majority in reach may have only one that holds them.
//!
//! It borrows a page from the front that wants it read, or else from another replica, checks its
//! certificate and keeps it in memory. Each front has requests of its own, so a liar delays only itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{NO_END, ToFront};

use super::Partner;
use super::job::{Lane, LinkId, Prepared, Reader, Spot, Unchecked};
use super::lending::LOAN_WAIT_MS;
use crate::limits;
use crate::replica::{Replica, holds};

const KEPT_BYTES: usize = 32 << 20;
const KEPT_MS: u64 = 60_000;
/// A fetch asks for this many of its pages at once.
const PAGES_AHEAD: usize = 8;
/// Pages of one bucket that are asked for at once for one front's fetches, and with its followings.
const MOST_OLD_WANTED: usize = 16;
const MOST_WANTED: usize = 40;
/// How long a reading may wait for pages in all, and how long if no other replica could take this one's place.
const PAGE_WAIT_MS: u64 = 1000;
const NEEDED_WAIT_MS: u64 = 7000;
/// A lender that is silent for this long is passed over.
const LENDER_LIMIT_MS: u64 = LOAN_WAIT_MS + 2000;

type Place = (Bucket, u64);

#[derive(Default)]
pub(super) struct Borrowed {
    /// The latest version of the directory when they were checked. The next may make pages void.
    version: u32,
    pages: BTreeMap<Place, Arc<Prepared>>,
    oldest_first: VecDeque<(Place, u64)>,
    bytes: usize,
}

/// What is being borrowed for one front.
#[derive(Default)]
pub(super) struct Borrowing {
    wanted: BTreeMap<Place, Wanted>,
    /// Readings whose next page is not here.
    waiting: BTreeMap<Place, BTreeSet<Reader>>,
    pub unchecked: VecDeque<Unchecked>,
    /// The last to lend a page, with the time.
    lender: Option<(RelayId, u64)>,
}

#[derive(Default)]
struct Wanted {
    asked: Vec<RelayId>,
    asked_ms: u64,
    /// It was first asked for by a following, and may not be published yet.
    is_new: bool,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Refused,
    Asked,
    Checking,
}

impl Borrowed {
    pub fn get(&self, place: Place) -> Option<&Arc<Prepared>> {
        self.pages.get(&place)
    }

    /// The numbers of the bucket's pages, from `first` on.
    pub fn from(&self, bucket: Bucket, first: u64) -> impl Iterator<Item = u64> {
        (self.pages.range((bucket, first)..=(bucket, NO_END))).map(|((_, page), _)| *page)
    }

    fn keep(&mut self, place: Place, page: Arc<Prepared>, now_ms: u64) {
        self.pages.entry(place).or_insert_with(|| {
            self.bytes += page.bytes.len();
            self.oldest_first.push_back((place, now_ms + KEPT_MS));
            page
        });
    }

    pub fn trim(&mut self, replica: &impl Replica) {
        let version = replica.directories().latest().version;
        if version != self.version {
            *self = Self {
                version,
                ..Self::default()
            };
        }
        while let Some(&(place, until_ms)) = self.oldest_first.front()
            && (self.bytes > KEPT_BYTES || until_ms <= replica.now().ms)
        {
            self.oldest_first.pop_front();
            self.bytes -= self.pages.remove(&place).map_or(0, |it| it.bytes.len());
        }
    }
}

impl Partner {
    /// Takes readings back to a page that their job did not find.
    pub(super) fn take_back(&mut self, spot: Spot, readers: Vec<Reader>, replica: &impl Replica) {
        for reader @ (link, ticket) in readers {
            if (self.clients.get_mut(&link)).is_some_and(|it| it.rewind(ticket, spot)) {
                self.await_page(reader, replica);
            }
        }
    }

    pub(super) fn review_borrowing(&mut self, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        for link in Vec::from_iter(self.clients.keys().copied()) {
            let wanted = &mut self.client(link).borrowing.wanted;
            wanted.retain(|_, it| match it.stage {
                Stage::Refused => now_ms < it.asked_ms + LOAN_WAIT_MS / 2,
                Stage::Asked => now_ms < it.asked_ms + NEEDED_WAIT_MS,
                Stage::Checking => true,
            });
            let waiting = std::mem::take(&mut self.client(link).borrowing.waiting);
            for reader in waiting.into_values().flatten() {
                self.await_page(reader, replica);
            }
        }
    }

    /// A replica that is out of touch gets new pages from each front that follows them here.
    pub(super) fn borrow_new_pages(&mut self, bucket: Bucket, replica: &impl Replica) {
        if replica.is_current(bucket) {
            return;
        }
        let end = replica.pages(bucket).map_or(0, |held| held.end);
        let spots = (Lane::FOLLOWING.into_iter())
            .flat_map(|lane| (self.spots).range((lane, bucket, end)..(lane, bucket, NO_END)));
        let mut wanted = BTreeSet::new();
        for (spot, readers) in spots.filter(|(it, _)| self.borrowed.get((bucket, it.2)).is_none()) {
            for (link, ticket) in readers {
                if !wanted.contains(&(spot.2, *link))
                    && let Some(client) = self.clients.get(link).filter(|it| it.front != self.me)
                    && client.readings.contains_key(ticket)
                {
                    wanted.insert((spot.2, *link));
                }
            }
        }
        for (page, link) in wanted {
            let (front, asked) = (
                self.clients[&link].front,
                &self.clients[&link].borrowing.wanted,
            );
            if !asked.contains_key(&(bucket, page))
                && asked.range((bucket, 0)..=(bucket, NO_END)).count() < MOST_WANTED
            {
                self.ask(link, front, (bucket, page), replica).is_new = true;
            }
        }
    }

    /// A lender's reply, which came through this relay's front.
    pub(super) fn take_loan(
        &mut self,
        lender: RelayId,
        place: Place,
        bytes: Option<Bytes>,
        replica: &impl Replica,
    ) {
        let awaiting = self.clients.iter_mut().find_map(|(link, client)| {
            let wanted = client.borrowing.wanted.get_mut(&place)?;
            (wanted.stage == Stage::Asked && wanted.asked.last() == Some(&lender))
                .then_some((*link, wanted))
        });
        let Some((link, wanted)) = awaiting else {
            return;
        };
        wanted.stage = Stage::Checking;
        match bytes {
            Some(bytes) => self.client(link).borrowing.unchecked.push_back(Unchecked {
                place,
                bytes,
                directories: replica.directories().clone(),
            }),
            None => self.take_checked(link, place, None, replica),
        }
    }

    /// With the version of the directory that was the latest for the check.
    pub(super) fn take_checked(
        &mut self,
        link: LinkId,
        place: Place,
        page: Option<(Arc<Prepared>, u32)>,
        replica: &impl Replica,
    ) {
        let (Some(client), now_ms) = (self.clients.get_mut(&link), replica.now().ms) else {
            return;
        };
        let borrowing = &mut client.borrowing;
        if let Some((page, _)) = page.filter(|(_, version)| *version == self.borrowed.version) {
            let lender = (borrowing.wanted.remove(&place)).and_then(|mut it| it.asked.pop());
            borrowing.lender = lender.map(|it| (it, now_ms));
            self.borrowed.keep(place, page, now_ms);
            self.handle_page(place.0, replica);
        } else if let Some(wanted) = borrowing.wanted.get_mut(&place) {
            wanted.stage = Stage::Refused;
        }
        let waiting = self.client(link).borrowing.waiting.remove(&place);
        for reader in waiting.into_iter().flatten() {
            self.await_page(reader, replica);
        }
    }

    /// Lets the reading go on if its page has come, and ends it if that will not.
    pub(super) fn await_page(
        &mut self,
        reader @ (link, ticket): Reader,
        replica: &impl Replica,
    ) -> Option<()> {
        let reading = self.clients.get(&link)?.readings.get(&ticket)?;
        let (bucket, now_ms) = (reading.bucket, replica.now().ms);
        let pages = reading.lacks.unwrap_or(reading.pages.start)..reading.pages.end;
        let held = replica.pages(bucket).unwrap_or_default();
        let has_come = reading.is_early && pages.start < held.end;
        let until_ms =
            (reading.gives_up_ms).unwrap_or_else(|| now_ms + self.patience_ms(bucket, replica));
        let reading = self.client(link).readings.get_mut(&ticket)?;
        reading.is_early = pages.start >= held.end;
        reading.gives_up_ms = Some(until_ms);
        if has_come || self.borrowed.get((bucket, pages.start)).is_some() {
            return self.place(reader, replica);
        }
        let may_come = (pages.start >= held.end && replica.is_current(bucket))
            || self.borrow(link, (bucket, pages.start), replica);
        if !may_come || now_ms >= until_ms {
            let trouble = match pages.start < held.start {
                true => Trouble::Pruned { first: held.start },
                false => Trouble::Lacking,
            };
            self.stop(reader, trouble);
            return None;
        }
        if self
            .client(link)
            .borrowing
            .wanted
            .contains_key(&(bucket, pages.start))
        {
            for page in pages.clone().take(PAGES_AHEAD).skip(1) {
                self.borrow(link, (bucket, page), replica);
            }
        }
        let waiting = &mut self.client(link).borrowing.waiting;
        waiting
            .entry((bucket, pages.start))
            .or_default()
            .insert(reader);
        Some(())
    }

    /// A phone that can replace this replica is served sooner by one that holds the pages.
    fn patience_ms(&self, bucket: Bucket, replica: &impl Replica) -> u64 {
        match self.lenders(bucket, replica).count() >= limits::most_shares(replica) {
            true => PAGE_WAIT_MS,
            false => NEEDED_WAIT_MS,
        }
    }

    fn lenders(&self, bucket: Bucket, replica: &impl Replica) -> impl Iterator<Item = RelayId> {
        (self.links.keys().copied()).filter(move |it| *it != self.me && holds(replica, *it, bucket))
    }

    /// Asks the next lender, unless one is awaited. Returns whether there is still hope.
    fn borrow(&mut self, link: LinkId, place @ (bucket, _): Place, replica: &impl Replica) -> bool {
        let client = &self.clients[&link];
        let Borrowing { wanted, lender, .. } = &client.borrowing;
        let (last, lent_ms) = lender.unzip();
        let is_awaited = |it: &Wanted| {
            // On a thin link, a page waits for those that were asked for before it.
            let lent_ms = lent_ms.filter(|_| last.as_ref() == it.asked.last());
            it.stage == Stage::Checking
                || it.stage == Stage::Asked
                    && replica.now().ms < it.asked_ms.max(lent_ms.unwrap_or(0)) + LENDER_LIMIT_MS
        };
        let of_bucket = wanted.range((bucket, 0)..=(bucket, NO_END));
        let asked = match wanted.get(&place) {
            Some(it) if is_awaited(it) => return true,
            Some(it) => &it.asked[..],
            None if self.borrowed.get(place).is_some() => return true,
            None if of_bucket.filter(|(_, it)| !it.is_new).count() >= MOST_OLD_WANTED => {
                return true;
            }
            None => &[],
        };
        let untried = self
            .lenders(bucket, replica)
            .filter(|it| !asked.contains(it));
        let next = untried.min_by_key(|it| (Some(*it) != last, *it != client.front));
        next.inspect(|lender| _ = self.ask(link, *lender, place, replica))
            .is_some()
    }

    fn ask(
        &mut self,
        link: LinkId,
        lender: RelayId,
        place @ (bucket, page): Place,
        replica: &impl Replica,
    ) -> &mut Wanted {
        self.outputs.push((
            self.me,
            ToFront::Borrow {
                lender,
                bucket,
                page,
            },
        ));
        let wanted = self.client(link).borrowing.wanted.entry(place).or_default();
        wanted.asked.push(lender);
        (wanted.asked_ms, wanted.stage) = (replica.now().ms, Stage::Asked);
        wanted
    }
}
