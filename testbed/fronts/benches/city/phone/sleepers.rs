//! Phones that do not follow all day: those that open after a night, and those that doze.

use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use lantern_fronts::Connection;
use lantern_protocol::{Bucket, RelayId};
use lantern_serve::Source;
use lantern_subscription::encrypted::timetable::{self, BLOCKS_AHEAD, TURN_MS};
use lantern_subscription::frames::{Reply, Trouble};
use lantern_subscription::wire::Frame;
use tokio::time::{sleep, sleep_until};

use super::{Backlog, Phone, blocks, receive};
use crate::crowd::Crowd;
use crate::{MINUTE_PAGES, NIGHT_PAGES};

/// A byte's time at 20 Mbit/s, with packets' headers.
const BYTE: Duration = Duration::from_nanos(420);
/// As a phone has.
const FETCHES_IN_FLIGHT: usize = 8;
/// What a phone gives her first pair, and what each page of the backlog adds to that.
const FIRST_PAIR: Duration = Duration::from_millis(8300);
const OLD_PAGE: Duration = Duration::from_millis(3);
const MINUTE: Duration = Duration::from_secs(60);

impl Phone {
    /// A real phone leaves a first pair that is slow, and stays at her second. A relay is the first pair for a third
    /// of its buckets, and the second for another. So she moves to such another bucket, and starts again there.
    pub async fn open_in_the_morning(crowd: &Crowd) -> Result<()> {
        let (began, all) = (Instant::now(), crowd.options.morning_buckets());
        let [first, second] = [0..all / 2, all / 2..all].map(|it| Bucket(rand::random_range(it)));
        let [first, second] = match crowd.options.any_pairs {
            true => [(); 2].map(|()| Bucket(rand::random_range(0..all))),
            false => [first, second],
        };
        if !Self::visit(crowd, first, true).await? {
            Self::visit(crowd, second, false).await?;
        }
        crowd.note_caught_up(began);
        Ok(())
    }

    /// She asks afresh, follows, and reads the night: newest first, or at her second pair by the timetable.
    /// If she is put off, she waits as she is told, and joins the scan anew.
    /// Returns whether she has it all.
    async fn visit(crowd: &Crowd, bucket: Bucket, is_first: bool) -> Result<bool> {
        let (mut phone, began) = (Self::new(bucket, 1), Instant::now());
        let mut leaves_at = is_first.then(|| began + FIRST_PAIR);
        phone.subscribers[0].partner = (!crowd.options.any_pairs).then_some(RelayId(1));
        phone.prepare(crowd, 0);
        let mut connection = phone.dial(crowd).await?;
        connection.keys(1).await?;
        // The relays may not have the newest page yet.
        let end = phone.missed.end - 2;
        phone.requests.push(phone.subscribers[0].follow(end));
        connection.send(&phone.requests).await?;
        let (reader, mut backlog) = (&mut phone.subscribers[0], Backlog::default());
        backlog.wanted = blocks(end - NIGHT_PAGES..end);
        let (mut link_free, mut back_at, mut has_newest) = (began, began, false);
        let in_flight = if is_first {
            FETCHES_IN_FLIGHT
        } else {
            BLOCKS_AHEAD as usize
        };
        let mut joined = UNIX_EPOCH.elapsed()?;
        while backlog.read < NIGHT_PAGES || !has_newest {
            let unix_ms = joined.as_millis() as u64;
            backlog.wanted.sort_by_key(|it| match is_first {
                true => it.start,
                false => TURN_MS - timetable::place_in_turn(bucket, it.start, unix_ms),
            });
            let may_fetch = back_at <= Instant::now();
            while may_fetch && let Some(pages) = backlog.next_fetch(in_flight) {
                connection.send(&[reader.fetch(pages)]).await?;
            }
            if leaves_at.is_some_and(|it| it <= Instant::now()) && has_newest {
                return Ok(false);
            }
            let until = [
                (!may_fetch).then_some(back_at),
                leaves_at.filter(|_| has_newest),
            ];
            let until = until.into_iter().flatten().min();
            let Some(reply) = receive_before(crowd, &mut connection, until).await? else {
                continue;
            };
            link_free = link_free.max(Instant::now()) + BYTE * reply.encode().len() as u32;
            sleep_until(link_free.into()).await;
            let pages = reader.check(&crowd.archive, &reply);
            let old = pages.iter().filter(|it| **it < end).count() as u32;
            backlog.read += u64::from(old);
            leaves_at = leaves_at.map(|it| (it + old * OLD_PAGE).min(Instant::now() + FIRST_PAIR));
            if pages.iter().any(|it| *it >= end) && !std::mem::replace(&mut has_newest, true) {
                (crowd.record.lock().newest_ms).push(began.elapsed().as_millis() as u64);
            }
            match reply {
                Reply::Fetched { answered, .. } => backlog.end_fetch(&answered),
                Reply::Trouble {
                    trouble: Trouble::Full { wait_ms },
                    ..
                } => {
                    crowd.record.lock().refusals += u64::from(back_at <= Instant::now());
                    let wait = Duration::from_millis(wait_ms.into());
                    (back_at, joined) = (Instant::now() + wait, UNIX_EPOCH.elapsed()? + wait);
                }
                _ => {}
            }
        }
        Ok(true)
    }

    /// Each subscription wakes twice, a minute apart and at a time of its own, and lacks about a minute.
    pub async fn doze(mut self, crowd: &Crowd) -> Result<()> {
        let began = Instant::now() + MINUTE / 2;
        sleep((MINUTE / 3).mul_f64(rand::random())).await;
        let mut connection = self.dial(crowd).await?;
        connection.send(&self.requests).await?;
        let phases = (0..self.subscriptions()).map(|it| (MINUTE.mul_f64(rand::random()), it));
        let mut wakings = Vec::from_iter(phases.flat_map(|it| [it, (it.0 + MINUTE, it.1)]));
        wakings.sort();
        for (after, index) in wakings {
            sleep_until((began + after).into()).await;
            let (woke, end) = (
                Instant::now(),
                crowd.archive.pages(self.bucket).unwrap().end - 1,
            );
            let missed = rand::random_range(MINUTE_PAGES - 1..=MINUTE_PAGES + 1);
            let bytes = self
                .wake(crowd, &mut connection, index, end - missed..end)
                .await?;
            let mut record = crowd.record.lock();
            record.newest_ms.push(woke.elapsed().as_millis() as u64);
            record.dozed = (record.dozed.0 + missed, record.dozed.1 + bytes);
        }
        crowd.record.lock().behind -= 1;
        Ok(())
    }

    /// Returns the bytes of the replies.
    async fn wake(
        &mut self,
        crowd: &Crowd,
        connection: &mut Connection,
        index: usize,
        mut pages: Range<u64>,
    ) -> Result<u64> {
        let (reader, mut bytes) = (&mut self.subscribers[index], 0);
        while !pages.is_empty() {
            connection.send(&[reader.fetch(pages.clone())]).await?;
            loop {
                let reply = receive(crowd, connection).await?;
                bytes += reply.encode().len() as u64;
                pages.start += reader.check(&crowd.archive, &reply).len() as u64;
                match reply {
                    Reply::Fetched { .. } => break,
                    Reply::Trouble { .. } => crowd.record.lock().refusals += 1,
                    _ => {}
                }
            }
        }
        Ok(bytes)
    }
}

/// `None` if that time passes before a reply begins.
async fn receive_before(
    crowd: &Crowd,
    connection: &mut Connection,
    until: Option<Instant>,
) -> Result<Option<Reply>> {
    if let Some(until) = until {
        let begins = tokio::io::AsyncBufReadExt::fill_buf(&mut connection.0);
        if tokio::time::timeout_at(until.into(), begins).await.is_err() {
            return Ok(None);
        }
    }
    receive(crowd, connection).await.map(Some)
}
