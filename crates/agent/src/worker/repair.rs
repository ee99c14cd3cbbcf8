//! Sending again what a shard's repair has made void. Phones drop whatever they had already.

use std::ops::{ControlFlow, Range};

use lantern_protocol::Repair;
use roaring::{MultiOps, RoaringBitmap};

use super::Worker;
use crate::outbox::{Stored, series};
use crate::roster::{Edit, former_buckets};
use crate::{Error, State};

/// More than this machine's clock can differ from the relays' while it is sending.
const CLOCK_SLACK_MS: u64 = 60_000;

impl Worker {
    pub(super) fn has_unread_repairs(&self) -> bool {
        self.profile.repaired_through < self.listing.directories.latest().version
    }

    /// The versions are marked as read last, so a crash on the way only repeats it.
    pub(super) fn follow_repairs(&mut self) -> Result<(), Error> {
        let unread = (self.listing.directories.iter())
            .filter(|it| it.version > self.profile.repaired_through);
        let repairs = Vec::from_iter(unread.flat_map(|by| {
            (by.repairs.iter()).map(|it| (it.clone(), by.voids_pages.contains(&it.shard)))
        }));
        if !repairs.is_empty() {
            // Receipts that have been heard and not counted may be of void pages too.
            self.settle()?;
            self.undo_false_times(&self.void_times())?;
            self.clock.handle_repair();
            let reopened = repairs
                .iter()
                .try_for_each(|(repair, voids)| self.reopen(repair, *voids));
            self.attempt(Self::requeue);
            reopened?;
            self.outbox.flush(&self.store)?;
        }
        let latest = self.listing.directories.latest().version;
        (self.profile).change(&self.store, |it| it.repaired_through = latest)
    }

    /// For each unread repair, from the last true page to the repair.
    fn void_times(&self) -> Vec<Range<u64>> {
        let unread = (self.listing.directories.iter()).skip(self.profile.repaired_through as usize);
        Vec::from_iter(unread.filter_map(|by| {
            let last = by.repairs.iter().map(|it| it.last_round).min()?;
            let start_ms = |round| by.settings.round_start_ms(round);
            Some(last.map_or(0, start_ms)..start_ms(by.activation))
        }))
    }

    /// Void pages may have had false times, so only a later receipt expires what is queued again.
    fn reopen(&mut self, repair: &Repair, voids_pages: bool) -> Result<(), Error> {
        let settings = self.settings();
        let since_ms = repair
            .last_round
            .map_or(0, |round| settings.round_start_ms(round));
        let buckets = Vec::from_iter(settings.buckets_of(repair.shard));
        let gone = former_buckets::may_have_left(&self.roster, &self.store, &buckets)?;
        let is_there = |it: &u32| {
            gone.contains(*it) || (self.roster.bucket(*it)).is_some_and(|it| buckets.contains(&it))
        };
        series::unsave_erased(&self.store, is_there)?;
        let is_recent =
            |it: &Stored| (it.ended_ms()).is_none_or(|ms| ms + CLOCK_SLACK_MS >= since_ms);
        let mut void = Vec::new();
        self.store.scan(0, |number, alert: Option<Stored>| {
            let saved = alert.filter(is_recent).map(|it| it.saved());
            let people: RoaringBitmap = saved.into_iter().flatten().filter(is_there).collect();
            void.extend((!people.is_empty()).then_some((number, people)));
            ControlFlow::Continue(())
        })?;
        for (number, people) in void {
            self.unsave(number, people)?;
        }
        self.outbox.flush(&self.store)?;
        self.keys.handle_repair(&buckets, self.clock.instant());
        self.keys.flush(&self.store)?;
        let told_ms = since_ms.saturating_sub(CLOCK_SLACK_MS);
        Edit::new(&mut self.roster, &self.store).tell_again(&buckets, told_ms, voids_pages)
    }

    /// The alert no longer counts as saved for these, who only may have it. It goes to them again unless it was
    /// cancelled, replaced or has expired, or a newer version has put it right for them.
    fn unsave(&mut self, number: u32, people: RoaringBitmap) -> Result<(), Error> {
        let alert = self.outbox.read(&self.store, number)?;
        let series = self.outbox.series_of(&self.store, &alert)?;
        let stands = matches!(alert.state(), State::Queued | State::Saved);
        let newer = || series.after(alert.id).filter(|it| stands && it.stands());
        let corrected = newer().map(|it| &it.holders).union() & &people;
        let enrolled = alert.recipients() & self.roster.enrolled();
        let is_replaced = corrected == *alert.recipients()
            || !corrected.is_empty() && newer().any(|it| enrolled.is_subset(&it.holders));
        let alert = self.outbox.change(&self.store, number, |alert| {
            alert.progress(|it| {
                it.unsave(&people);
                if !is_replaced {
                    it.leave_out(&corrected, corrected.clone());
                }
            });
            alert.end.take_if(|_| stands);
            alert.clone()
        })?;
        self.outbox.doubts.handle_reopened(number, &alert);
        if is_replaced {
            self.end(number, State::Replaced)?;
        } else if !stands {
            self.outbox.doubts.handle_end(number, &alert);
        }
        Ok(())
    }
}
