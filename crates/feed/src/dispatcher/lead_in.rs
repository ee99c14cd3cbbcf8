//! The part of a backlog that cannot wait for spare room.
//!
//! An alert that is saved after a phone's return may begin [`SPAN_PAGES`] earlier, and the phone must not
//! show whether it has one. So every feed gets those pages, its *lead-in*, ahead of all backlog. While few
//! phones come back, the whole of their backlog is due too. What spare room has not carried takes room from
//! new pages, so it goes as late as it safely can. journal/bugs/lead-ins-lag.md has the figures.

use std::collections::VecDeque;

use lantern_protocol::feed::{MAX_NEWEST, Request, SPAN_PAGES};

use crate::allowance::JUST_BACK_US;

/// From a phone's dial to its request, if the relay does not keep it waiting.
const DIAL_US: u64 = 500_000;
/// A phone asks for a newest page for each interval since it woke. One that has been trying for longer
/// than this many had no network, and the pages that it starts with hold its lead-in.
const MOST_TRYING_GAPS: u64 = 2;
/// The rest of the 10 s is for a page's way to the relay, and from there to the phone.
const DUE_US: u64 = 8_800_000;
/// What the backlog gets of a phone that may have spent its 10 s at another relay.
const SOONEST_US: u64 = 2_000_000;

/// A crowd gets its network back at once, and its last phones dial up to this much later than its first.
const CROWD_US: u64 = 3_000_000;
/// A crowd has begun once so small a part of the feeds are new. Dozing phones come more slowly.
const CROWD_DIVISOR: usize = 64;

/// When phones that had been away lately asked for their feeds, oldest first.
#[derive(Default)]
pub(super) struct Returns(VecDeque<u64>);

impl Returns {
    /// Notes one more. Returns how long ago the crowd that it comes with began, or 0.
    pub fn add(&mut self, feeds: usize, now_us: u64) -> u64 {
        let old = self.0.partition_point(|at_us| at_us + CROWD_US < now_us);
        self.0.drain(..old);
        self.0.push_back(now_us);
        (self.0.get(1 + feeds / CROWD_DIVISOR)).map_or(0, |at_us| now_us.saturating_sub(*at_us))
    }
}

/// The pages of a backlog from `oldest` on must have gone by `at_us`.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub oldest: u64,
    pub at_us: u64,
}

#[derive(Clone, Copy)]
pub(super) struct LeadIn {
    pub due: Due,
    /// When all of the backlog is due, if the link can carry it.
    pub all_due_us: u64,
}

impl LeadIn {
    /// `end` is the page to come, and `ages_us` are those of the pages before it.
    pub fn new(
        (request, waited_us, crowd_us): (&Request, u64, u64),
        (end, ages_us): (u64, impl Iterator<Item = u64>),
        gap_us: u64,
        now_us: u64,
    ) -> Self {
        let trying_gaps = match request.back.is_empty() {
            true => request.newest.saturating_sub(1).min(MOST_TRYING_GAPS),
            // It may have left another relay before that had sent the lead-in.
            false => request.newest.min(MAX_NEWEST),
        };
        let back_us = DIAL_US + crowd_us.max(waited_us + trying_gaps * gap_us);
        let new = ages_us.filter(|age_us| *age_us < back_us);
        let (new_pages, first_age_us) = new.fold((0, 0), |(count, _), it| (count + 1, it));
        let due_us = now_us + DUE_US;
        Self {
            due: Due {
                oldest: end.saturating_sub(new_pages + SPAN_PAGES),
                at_us: due_us.saturating_sub(first_age_us),
            },
            all_due_us: due_us.saturating_sub(back_us).max(now_us + SOONEST_US),
        }
    }

    pub fn is_just_back(self, now_us: u64) -> bool {
        now_us + DUE_US < self.all_due_us + JUST_BACK_US
    }
}
