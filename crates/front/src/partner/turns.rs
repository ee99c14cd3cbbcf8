//! Which job a partner does next.
//!
//! New pages go in order of arrival. In the other lanes the front that has used least goes first, so one
//! that asks for all it may takes only its part.

use std::hint::black_box;
use std::sync::Arc;

use lantern_protocol::Bucket;
use lantern_subscription::Share;
use lantern_subscription::frames::MAX_FETCH_PAGES;

use super::Partner;
use super::client::Client;
use super::job::{Job, Lane, Reader, Spot, Work};

const OPENS_IN_A_JOB: usize = 32;
/// Use is counted in answers, and reading a page counts as so many.
const PAGE_USE: u64 = 64;
/// No job takes along the fetches of a front that has used this much more than the one whose turn it is.
const MOST_AHEAD: u64 = 1 << 16;
/// Phones read a backlog newest first. So all but one in this many scans go to the bucket's newest range,
/// whose phones then catch up with those who started earlier, and share their scans from there on.
const IN_ORDER_EVERY: u64 = 3;

impl Partner {
    /// A quick look. If it is false, [`Self::take_job`] has none.
    pub fn may_have_job(&self, lane: Lane) -> bool {
        match lane {
            Lane::New => !self.due.is_empty(),
            Lane::Opening => self.clients.values().any(Client::has_unopened),
            Lane::Asking if self.batches.is_pressed() => false,
            Lane::Asking => self.clients.values().any(|it| !it.errands.is_empty()),
            Lane::EncryptedNew | Lane::EncryptedRecent | Lane::EncryptedOld => {
                self.may_have_batch(lane)
            }
            Lane::Recent if self.clients.values().any(|it| !it.loans.is_empty()) => true,
            _ => (self.spots.range((lane, Bucket(0), 0)..).next())
                .is_some_and(|(it, _)| it.0 == lane),
        }
    }

    /// Give its result to [`Self::handle_done`].
    pub fn take_job(&mut self, lane: Lane) -> Option<Job> {
        // Loans and fetches take turns.
        match lane {
            Lane::Recent if std::mem::take(&mut self.has_lent) => {
                self.take_work(lane).or_else(|| self.take_lending())
            }
            Lane::Recent => self.take_lending().or_else(|| self.take_work(lane)),
            _ => self.take_work(lane),
        }
    }

    fn take_work(&mut self, lane: Lane) -> Option<Job> {
        loop {
            let spot = match lane {
                Lane::Opening => return self.take_sealed(),
                Lane::Asking if self.batches.is_pressed() => return None,
                Lane::Asking => return self.take_errands(),
                Lane::EncryptedNew | Lane::EncryptedRecent | Lane::EncryptedOld => {
                    return self.take_batch(lane);
                }
                Lane::New => self.due.pop_front()?,
                Lane::Recent | Lane::Old => self.next_fetch(lane)?,
            };
            let readers = self.take_readers(spot);
            if !readers.is_empty() {
                self.scanning.extend((lane == Lane::Old).then_some(spot.1));
                let borrowed = self.borrowed.get((spot.1, spot.2)).cloned();
                return Some(Job(Work::Sum(spot, readers, borrowed)));
            }
        }
    }

    /// Where the oldest fetch waits, of the front that has used least.
    pub(super) fn next_in_turn(&mut self, lane: Lane) -> Option<Spot> {
        let is_waited_at = |spot: &Spot| self.spots.contains_key(spot);
        let firsts = (self.clients.values_mut())
            .filter_map(|it| Some((it.first_fetch(lane, is_waited_at)?, it)))
            .filter(|((_, bucket, _), _)| lane != Lane::Old || !self.scanning.contains(bucket));
        let (spot, client) = firsts.min_by_key(|(_, it)| it.used[lane as usize])?;
        client.take_turn(lane, &mut self.turn, PAGE_USE);
        Some(spot)
    }

    fn next_fetch(&mut self, lane: Lane) -> Option<Spot> {
        let spot @ (_, bucket, _) = self.next_in_turn(lane)?;
        self.scans_taken += u64::from(lane == Lane::Old);
        if lane != Lane::Old || self.scans_taken.is_multiple_of(IN_ORDER_EVERY) {
            return Some(spot);
        }
        let ((.., newest), _) = self.spots.range(..=(lane, bucket, u64::MAX)).next_back()?;
        let range_start = (lane, bucket, newest - newest % MAX_FETCH_PAGES);
        Some(*self.spots.range(range_start..).next()?.0)
    }

    fn take_lending(&mut self) -> Option<Job> {
        let waiting = self
            .clients
            .iter_mut()
            .filter(|(_, it)| !it.loans.is_empty());
        let (link, client) = waiting.min_by_key(|(_, it)| it.used[Lane::Recent as usize])?;
        client.take_turn(Lane::Recent, &mut self.turn, PAGE_USE);
        self.has_lent = true;
        Some(Job(Work::Lend(*link, client.loans.pop_front()?)))
    }

    fn take_sealed(&mut self) -> Option<Job> {
        let waiting = self.clients.iter_mut().filter(|(_, it)| it.has_unopened());
        let (link, client) = waiting.min_by_key(|(_, it)| it.used[Lane::Opening as usize])?;
        if let Some(page) = client.borrowing.unchecked.pop_front() {
            client.take_turn(Lane::Opening, &mut self.turn, OPENS_IN_A_JOB as u64);
            return Some(Job(Work::Check(*link, page)));
        }
        let count = OPENS_IN_A_JOB.min(client.unopened.len());
        client.take_turn(Lane::Opening, &mut self.turn, count as u64);
        let first =
            (client.unopened.drain(..count)).filter(|it| client.shares.contains_key(&it.id));
        Some(Job(Work::Open(*link, first.collect())))
    }

    /// Moves the readings at a spot on to the next page.
    fn take_readers(&mut self, spot @ (lane, bucket, page): Spot) -> Vec<(Reader, Arc<Share>)> {
        let mut waiting = self.spots.remove(&spot).unwrap_or_default();
        waiting.sort();
        // No reading or share is in the processor's caches. In short loops, it waits for many at once.
        let find = |(link, ticket): &Reader| self.clients.get(link)?.readings.get(ticket);
        let readings = Vec::from_iter(waiting.iter().filter_map(find));
        let shares = readings.iter().filter_map(|it| it.opened.as_ref());
        black_box(shares.fold(0, |all, it| all ^ it.bucket().0));
        let (mut readers, mut left) = (Vec::with_capacity(waiting.len()), Vec::new());
        waiting.retain(|reader @ (link, ticket)| {
            let Some(client) = self.clients.get_mut(link) else {
                return false;
            };
            if client.used[lane as usize] > self.turn[lane as usize] + MOST_AHEAD {
                left.push(*reader);
                return false;
            }
            client
                .advance(*ticket, spot)
                .is_some_and(|(share, goes_on)| {
                    client.used[lane as usize] += u64::from(lane != Lane::New);
                    readers.push((*reader, share));
                    goes_on
                })
        });
        for (spot, mut moved) in [(spot, left), ((lane, bucket, page + 1), waiting)] {
            if !moved.is_empty() {
                self.spots.entry(spot).or_default().append(&mut moved);
            }
        }
        readers
    }
}

impl Client {
    fn has_unopened(&self) -> bool {
        !self.unopened.is_empty() || !self.borrowing.unchecked.is_empty()
    }

    /// A front that was idle has saved nothing up.
    pub(super) fn take_turn(&mut self, lane: Lane, turn: &mut [u64], used: u64) {
        let lane = lane as usize;
        turn[lane] = turn[lane].max(self.used[lane]);
        self.used[lane] = turn[lane] + used;
    }
}
