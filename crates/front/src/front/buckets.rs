//! When each bucket's pages came, and which readings the clock must look at.
//!
//! Nearly all followings have their page within a second. So a bucket's are swept once, a second after each page,
//! and only those that then wait for anything are *watched* until they no longer do.

use std::collections::VecDeque;

use lantern_protocol::Bucket;
use lantern_subscription::partner_frames::Ticket;

use super::{Front, Reading};
use crate::Replica;

/// Nothing is done about a following that has waited less.
pub(super) const SWEEP_AFTER_MS: u64 = 1000;
const PAGES_REMEMBERED: usize = 16;

#[derive(Default)]
pub(super) struct Followed {
    /// Some may have ended.
    pub followings: Vec<Ticket>,
    /// How many were left when those were last forgotten.
    swept: usize,
    /// The last few ends of the relay's pages, each with the time at which it was first seen.
    ends: VecDeque<(u64, u64)>,
    sweep_at_ms: Option<u64>,
    /// When its next page is overdue.
    pub overdue_at_ms: u64,
}

impl Followed {
    pub fn note_end(&mut self, end: u64, now_ms: u64) {
        if self.ends.back().is_none_or(|it| it.0 != end) {
            // A repair may have dropped pages.
            self.ends.retain(|it| it.0 < end);
            self.ends.push_back((end, now_ms));
            self.ends
                .drain(..self.ends.len().saturating_sub(PAGES_REMEMBERED));
            self.sweep_soon(now_ms);
        }
    }

    pub fn sweep_soon(&mut self, now_ms: u64) {
        self.sweep_at_ms.get_or_insert(now_ms + SWEEP_AFTER_MS);
    }

    /// Since when the relay has had the page.
    pub fn held_since_ms(&self, page: u64) -> Option<u64> {
        Some(self.ends.iter().find(|it| it.0 > page)?.1)
    }

    /// The time so far was nobody's fault.
    pub fn forgive(&mut self, now_ms: u64) {
        self.ends.iter_mut().for_each(|it| it.1 = now_ms);
    }
}

impl Front {
    pub(super) fn followed(&mut self, bucket: Bucket) -> &mut Followed {
        self.buckets.entry(bucket).or_default()
    }

    /// A new reading is watched from the start.
    pub(super) fn note_reading(&mut self, ticket: Ticket) {
        let reading = self.reading(ticket);
        reading.is_watched = true;
        if let (bucket, None) = (reading.bucket, &reading.fetch) {
            let followed = self.buckets.entry(bucket).or_default();
            if followed.followings.len() > 2 * followed.swept {
                (followed.followings).retain(|it| self.readings.contains_key(it));
                followed.swept = followed.followings.len();
            }
            followed.followings.push(ticket);
        }
        self.watched.push(ticket);
    }

    /// Brings [`Front::watched`] up to date. With `is_urgent`, it holds every reading.
    pub(super) fn sweep(&mut self, is_urgent: bool, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        for (bucket, followed) in self
            .buckets
            .iter_mut()
            .filter(|it| !it.1.followings.is_empty())
        {
            followed.note_end(replica.pages(*bucket).map_or(0, |it| it.end), now_ms);
            let is_due = followed.sweep_at_ms.take_if(|ms| *ms <= now_ms).is_some();
            if !is_due && !is_urgent && replica.is_current(*bucket) {
                continue;
            }
            let mut followings = std::mem::take(&mut followed.followings);
            followings.retain(|ticket| {
                let Some(reading) = self.readings.get_mut(ticket) else {
                    return false;
                };
                if !reading.is_watched && (is_urgent || waits(reading, followed)) {
                    reading.is_watched = true;
                    self.watched.push(*ticket);
                }
                true
            });
            (followed.swept, followed.followings) = (followings.len(), followings);
        }
        self.watched.retain(|ticket| {
            self.readings.get_mut(ticket).is_some_and(|it| {
                it.is_watched =
                    is_urgent || it.fetch.is_some() || waits(it, &self.buckets[&it.bucket]);
                it.is_watched
            })
        });
    }
}

/// Whether a following lacks a page that the relay has, or that any replica has answered.
fn waits(reading: &Reading, followed: &Followed) -> bool {
    reading.adding.has_parts() || followed.held_since_ms(reading.adding.next).is_some()
}
