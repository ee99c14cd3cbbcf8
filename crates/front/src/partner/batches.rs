//! Which encrypted readings are answered together, and when.
//!
//! Preparing a page costs as much as answering dozens of phones from it, so all turns on having them meet.
//! Followers meet at a new page by themselves. Those who start with earlier pages, and fetches of recent ones, are
//! gathered for a moment. `scans` has the order of older ones.
//!
//! A reading is in one job at a time, so its runs stay in order however many threads take jobs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lantern_protocol::Bucket;

use super::answering::matrices::Matrices;
use super::answering::{Answered, Asker, Block};
use super::client::{Opened, Reading};
use super::job::{Job, Lane, Reader, Spot, Work};
use super::{Partner, blocks};
use crate::Replica;

/// A new page's followers are spread over jobs of so many slots, which take about 30 ms in a city.
const NEW_SLOTS: usize = 1920;
/// A job for fetches answers no more than this, in slots times pages.
const FETCHED_SLOTS: usize = 8192;
/// A bucket's recent fetches begin together, no more often than this after the first few times.
const GATHER_MS: u64 = 2000;
const GATHERINGS_AT_ONCE: u64 = 4;
/// The same for the followings that start with one published page. A question costs four times as much alone.
const JOIN_MS: u64 = 200;
const JOINS_AT_ONCE: u64 = 8;
/// One front's part of a gathering.
const GATHERED_SLOTS: usize = 2048;

#[derive(Default)]
pub(super) struct Batches {
    /// The spots of followings whose page is here.
    due: VecDeque<Spot>,
    /// The same where the page has only just come. Each page is fresh once, so no stranger can keep any here.
    fresh: VecDeque<Spot>,
    /// Each bucket's first page that has not been fresh.
    unseen: BTreeMap<Bucket, u64>,
    /// For pages that have lately been due, when each will have had its time for that.
    joins_from_ms: BTreeMap<Spot, u64>,
    /// At the last review.
    now_ms: u64,
    matrices: Matrices,
    gathering: BTreeMap<Bucket, Gathering>,
    /// The buckets whose gathered fetches have begun, oldest first, and whether each has a job running.
    gathered: VecDeque<(Bucket, bool)>,
    jobs: u64,
}

#[derive(Default)]
struct Gathering {
    readers: Vec<Reader>,
    from_ms: u64,
}

/// What a job took.
pub(super) struct Taken {
    number: u64,
    spot: Spot,
    end: u64,
    readers: Vec<Reader>,
}

impl Batches {
    pub fn make_due(&mut self, spot @ (_, bucket, page): Spot) {
        let unseen = self.unseen.entry(bucket).or_default();
        if page >= *unseen {
            *unseen = page + 1;
            self.fresh.push_back(spot);
        } else if !self.fresh.contains(&spot) && !self.due.contains(&spot) {
            let from_ms = self.joins_from_ms.entry(spot).or_insert(self.now_ms);
            if *from_ms < self.now_ms + JOINS_AT_ONCE * JOIN_MS {
                *from_ms += JOIN_MS;
                self.due.push_back(spot);
            }
        }
    }

    /// A fresh page waits only while every thread for new pages is busy. Other arithmetic would then take their time.
    pub fn is_pressed(&self) -> bool {
        !self.fresh.is_empty()
    }

    fn first_queue(&mut self) -> &mut VecDeque<Spot> {
        if self.is_pressed() {
            &mut self.fresh
        } else {
            &mut self.due
        }
    }
}

impl Partner {
    pub(super) fn may_have_batch(&self, lane: Lane) -> bool {
        let Batches { due, gathered, .. } = &self.batches;
        match lane {
            _ if self.batches.is_pressed() => lane == Lane::EncryptedNew,
            Lane::EncryptedNew => !due.is_empty(),
            Lane::EncryptedRecent => gathered.iter().any(|(_, is_running)| !is_running),
            _ => !self.scans.waiting.is_empty(),
        }
    }

    pub(super) fn take_batch(&mut self, lane: Lane) -> Option<Job> {
        while self.may_have_batch(lane) {
            let spot = match lane {
                Lane::EncryptedNew => *self.batches.first_queue().front()?,
                Lane::EncryptedRecent => self.next_gathered()?,
                _ => self.next_scan()?,
            };
            let job = self.take_block(spot);
            if lane.follows() && !self.spots.contains_key(&spot) {
                self.batches.first_queue().pop_front();
            }
            if job.is_some() {
                return job;
            }
        }
        None
    }

    /// Has an encrypted fetch wait at its spot, which is past its first if it `goes_on`.
    pub(super) fn queue(&mut self, reader: Reader, spot: Spot, goes_on: bool) {
        let (lane, bucket, _) = spot;
        if lane == Lane::EncryptedOld {
            self.queue_scan(reader, spot, goes_on);
            return;
        } else if !goes_on {
            let gathering = self.batches.gathering.entry(bucket).or_default();
            gathering.readers.push(reader);
            return self.begin_gathered(bucket);
        } else if self.batches.gathered.iter().all(|it| it.0 != bucket) {
            self.batches.gathered.push_back((bucket, false));
        }
        self.spots.entry(spot).or_default().push(reader);
    }

    pub(super) fn review_batches(&mut self) {
        let (batches, now_ms) = (&mut self.batches, self.now.ms);
        batches.now_ms = now_ms;
        batches.joins_from_ms.retain(|_, it| *it > now_ms);
        batches.matrices.review(now_ms);
        for bucket in Vec::from_iter(self.batches.gathering.keys().copied()) {
            self.begin_gathered(bucket);
        }
        self.put_off_scans();
    }

    /// `answered` fails with a page that the job did not find.
    pub(super) fn take_answers(
        &mut self,
        taken: Taken,
        answered: Result<Answered, u64>,
        replica: &impl Replica,
    ) {
        let ((lane, bucket, _), lacks) = (taken.spot, answered.as_ref().err().copied());
        let Answered { frames, refused } = answered.unwrap_or_default();
        let frames = frames.into_iter();
        (self.outputs).extend(frames.filter_map(|it| Some((self.clients.get(&it.0)?.front, it.1))));
        for (reader, trouble) in refused {
            if (self.reading(reader)).is_some_and(|it| it.job == Some(taken.number)) {
                self.stop(reader, trouble);
            }
        }
        for reader @ (link, ticket) in taken.readers {
            let Some(reading) = self
                .reading(reader)
                .filter(|it| it.job == Some(taken.number))
            else {
                continue;
            };
            (reading.job, reading.lacks) = (None, lacks);
            if lacks.is_some() {
                reading.gives_up_ms.take_if(|_| lane.follows());
                self.await_page(reader, replica);
                continue;
            }
            reading.pages.start = taken.end;
            let spot = reading.spot();
            match reading.pages.is_empty() {
                true => self.client(link).cancel(ticket),
                false if lane.follows() => self.spots.entry(spot).or_default().push(reader),
                false => self.queue(reader, spot, true),
            }
        }
        match lane {
            Lane::EncryptedNew => self.handle_page(bucket, replica),
            Lane::EncryptedRecent => self.go_on_with_gathered(bucket),
            _ => {}
        }
    }

    fn reading(&mut self, (link, ticket): Reader) -> Option<&mut Reading> {
        self.clients.get_mut(&link)?.readings.get_mut(&ticket)
    }

    /// `None` if the reading has ended or moved on, or a job has it.
    pub(super) fn waiting_at(
        &mut self,
        spot: Spot,
        (link, ticket): Reader,
    ) -> Option<(&mut Reading, Arc<Asker>)> {
        let client = self.clients.get_mut(&link)?;
        let reading = client.readings.get_mut(&ticket)?;
        let Some(Opened::Question(asker)) = &client.shares.get(&reading.share)?.opened else {
            return None;
        };
        (reading.spot() == spot && reading.job.is_none()).then(|| (reading, asker.clone()))
    }

    /// A bucket's gatherings never overlap, or the later could keep the earlier waiting.
    fn begin_gathered(&mut self, bucket: Bucket) {
        let (batches, now_ms) = (&mut self.batches, self.now.ms);
        let has_begun = batches.gathered.iter().any(|it| it.0 == bucket);
        let gathering = batches.gathering.entry(bucket).or_default();
        let may_begin = gathering.from_ms < now_ms + GATHERINGS_AT_ONCE * GATHER_MS;
        if has_begun || !may_begin || gathering.readers.is_empty() {
            return;
        }
        let (mut slots, mut left) = (BTreeMap::<_, usize>::new(), Vec::new());
        for reader in std::mem::take(&mut gathering.readers) {
            let spot = self.reading(reader).map(|it| it.spot());
            let spot = spot.filter(|it| (it.0, it.1) == (Lane::EncryptedRecent, bucket));
            if let Some((spot, (_, asker))) =
                spot.and_then(|it| Some((it, self.waiting_at(it, reader)?)))
            {
                let slots = slots.entry(reader.0).or_default();
                *slots += asker.slots();
                match *slots <= GATHERED_SLOTS {
                    true => self.spots.entry(spot).or_default().push(reader),
                    false => left.push(reader),
                }
            }
        }
        let gathering = self.batches.gathering.entry(bucket).or_default();
        if left.is_empty() {
            gathering.from_ms = gathering.from_ms.max(now_ms) + GATHER_MS;
        }
        gathering.readers = left;
        self.batches.gathered.push_back((bucket, false));
    }

    /// The oldest page first, so that those who began earlier meet the others.
    fn next_gathered(&mut self) -> Option<Spot> {
        loop {
            let (bucket, _) = *self.batches.gathered.iter().find(|it| !it.1)?;
            match self.first_gathered(bucket) {
                Some(spot) => return Some(spot),
                None => self.go_on_with_gathered(bucket),
            }
        }
    }

    fn first_gathered(&self, bucket: Bucket) -> Option<Spot> {
        let lane = Lane::EncryptedRecent;
        let mut spots = (self.spots).range((lane, bucket, 0)..=(lane, bucket, u64::MAX));
        spots.next().map(|it| *it.0)
    }

    fn go_on_with_gathered(&mut self, bucket: Bucket) {
        let has_more = self.first_gathered(bucket).is_some();
        self.batches.gathered.retain_mut(|it| {
            it.1 &= it.0 != bucket;
            it.0 != bucket || has_more
        });
        self.begin_gathered(bucket);
    }

    /// Takes those at the spot who want the same block as the first, as many as one job should answer.
    fn take_block(&mut self, spot @ (lane, bucket, _): Spot) -> Option<Job> {
        let mut waiting = self.spots.remove(&spot).unwrap_or_default().into_iter();
        let scan = self.scans.waiting.remove(&spot);
        self.batches.jobs += 1;
        let (number, mut block, mut readers, mut left) = (self.batches.jobs, None, vec![], vec![]);
        let mut room = if lane.follows() {
            NEW_SLOTS
        } else {
            FETCHED_SLOTS
        };
        while room > 0
            && let Some(reader) = waiting.next()
        {
            let Some((reading, asker)) = self.waiting_at(spot, reader) else {
                continue;
            };
            let longest = if lane.follows() { 1 } else { asker.longest };
            let pages = blocks::first(&reading.pages, longest);
            if *block.get_or_insert(pages.clone()) != pages {
                left.push(reader);
                continue;
            }
            reading.job = Some(number);
            room = room.saturating_sub(asker.slots() * pages.clone().count());
            readers.push((reader, asker));
        }
        left.extend(waiting);
        if !left.is_empty() {
            self.spots.insert(spot, left);
            self.scans.waiting.extend(scan.map(|it| (spot, it)));
        }

        let pages = block?;
        for it in (self.batches.gathered.iter_mut()).filter(|_| lane == Lane::EncryptedRecent) {
            it.1 |= it.0 == bucket;
        }
        let borrowed = |page| Some((page, self.borrowed.get((bucket, page))?.clone()));
        let taken = Taken {
            number,
            spot,
            end: pages.end,
            readers: readers.iter().map(|it| it.0).collect(),
        };
        let bytes = (readers.first()?.1.decoded.ground).matrix_bytes(pages.clone().count());
        let worth = (bytes, self.batches.fresh.front() == Some(&spot));
        let block = Block {
            kept: (self.batches.matrices).place((lane, bucket, &pages), worth, self.now.ms),
            borrowed: pages.clone().filter_map(borrowed).collect(),
            pages,
            readers,
        };
        Some(Job(Work::Answer(bucket, taken, block)))
    }
}
