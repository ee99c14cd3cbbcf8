//! Which fetches begin next.
//!
//! Networks take turns. A fetch that begins takes along all that wait for any of its pages, so a crowd
//! shares its scans, and then stays together as it works back through the same pages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lantern_feed::Network;
use lantern_protocol::Bucket;
use lantern_subscription::encrypted::timetable;
use lantern_subscription::frames::{MAX_FETCH_PAGES, MAX_FETCHES};
use lantern_subscription::partner_frames::Ticket;

use super::room::Tally;
use super::turns::Turns;

/// Fetches that take longer leave the window, so that those of a slow partner hold up no others.
pub(super) const LEASE_MS: u64 = 2000;
/// An encrypted scan may wait for its departure, and each bucket's next block is wanted after so long.
const RUNS_LEASE_MS: u64 = timetable::STEP_MS;
/// Fetches that are sent to the back between two looks at the clock.
const MOST_PUT_OFF: usize = 1024;

/// Of fetches of one kind.
pub(super) struct Backlog {
    /// Those under way that no other took along.
    most_leaders: usize,
    most_of_a_network: usize,
    lease_ms: u64,
    waiting: BTreeMap<Ticket, Waiting>,
    by_turn: BTreeSet<(u64, Ticket)>,
    by_page: BTreeSet<(Bucket, u64, Ticket)>,
    turns: Turns,
    running: BTreeMap<Ticket, Lease>,
    answers: u64,
    leaders: Tally,
    put_off: usize,
}

struct Waiting {
    turn: u64,
    network: Network,
    bucket: Bucket,
    pages: Range<u64>,
    answers: u64,
}

struct Lease {
    answers: u64,
    /// The network of a leader.
    leads: Option<Network>,
    until_ms: u64,
}

impl Backlog {
    pub fn new(most_leaders: usize) -> Self {
        Self {
            most_leaders,
            most_of_a_network: usize::MAX,
            lease_ms: LEASE_MS,
            waiting: BTreeMap::new(),
            by_turn: BTreeSet::new(),
            by_page: BTreeSet::new(),
            turns: Turns::default(),
            running: BTreeMap::new(),
            answers: 0,
            leaders: Tally::default(),
            put_off: 0,
        }
    }

    /// For scans that replicas put in order themselves. They can share only those that they know of, so only a network
    /// that wants many different ones is held back.
    pub fn of_runs() -> Self {
        Self {
            most_of_a_network: MAX_FETCHES,
            lease_ms: RUNS_LEASE_MS,
            ..Self::new(usize::MAX)
        }
    }

    /// Each page counts for `units` answers.
    pub fn add(
        &mut self,
        ticket: Ticket,
        (bucket, network): (Bucket, Network),
        (pages, units): (Range<u64>, usize),
    ) {
        let answers = (pages.end - pages.start) * units as u64;
        let turn = self.turns.take(network, answers);
        self.by_turn.insert((turn, ticket));
        self.by_page.insert((bucket, pages.start, ticket));
        self.waiting.insert(
            ticket,
            Waiting {
                turn,
                network,
                bucket,
                pages,
                answers,
            },
        );
    }

    /// Whether none waits to begin.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether it waits, runs or has done neither.
    pub fn remove(&mut self, ticket: Ticket) {
        self.stop_waiting(ticket);
        if let Some(lease) = self.running.remove(&ticket) {
            self.answers -= lease.answers;
            (lease.leads.into_iter()).for_each(|it| self.leaders.subtract(it, 1));
        }
    }

    pub fn handle_time(&mut self, now_ms: u64) {
        self.put_off = 0;
        let over = self.running.iter().filter(|(_, it)| it.until_ms <= now_ms);
        for ticket in Vec::from_iter(over.map(|(ticket, _)| *ticket)) {
            self.remove(ticket);
        }
        self.turns.trim(self.waiting.is_empty());
    }

    /// Those that begin now, each group in order of page, while fewer than `window` answers are under way.
    /// One that is not ready at its turn goes to the back.
    pub fn begin(
        &mut self,
        now_ms: u64,
        window: u64,
        is_ready: impl Fn(Ticket) -> bool,
    ) -> Vec<Ticket> {
        let mut begun = Vec::new();
        while self.answers < window
            && self.leaders.total < self.most_leaders
            && let Some((&(turn, leader), &(last, _))) =
                self.by_turn.first().zip(self.by_turn.last())
        {
            let network = self.waiting[&leader].network;
            if !is_ready(leader) || self.leaders.of(network) >= self.most_of_a_network {
                if self.put_off >= MOST_PUT_OFF.min(self.waiting.len()) {
                    break;
                }
                self.put_off += 1;
                self.by_turn.pop_first();
                self.by_turn.insert((last + 1, leader));
                self.waiting
                    .entry(leader)
                    .and_modify(|it| it.turn = last + 1);
                continue;
            }
            self.turns.serve(turn);
            let Waiting { bucket, pages, .. } = &self.waiting[&leader];
            let from = (
                *bucket,
                pages.start.saturating_sub(MAX_FETCH_PAGES / 2),
                Ticket(0),
            );
            let near = self.by_page.range(from..(*bucket, pages.end, Ticket(0)));
            let riders = near
                .map(|(.., ticket)| *ticket)
                .take((window / MAX_FETCH_PAGES) as usize);
            let riders =
                riders.filter(|it| *it != leader && self.waiting[it].pages.end > pages.start);
            let mut group = Vec::from_iter(riders.filter(|it| is_ready(*it)).chain([leader]));
            group.sort_by_key(|it| self.waiting[it].pages.start);
            for ticket in group {
                let answers = self.stop_waiting(ticket);
                let (leads, until_ms) = (
                    (ticket == leader).then_some(network),
                    now_ms + self.lease_ms,
                );
                self.running.insert(
                    ticket,
                    Lease {
                        answers,
                        leads,
                        until_ms,
                    },
                );
                self.answers += answers;
                begun.push(ticket);
            }
            self.leaders.add(network, 1);
        }
        begun
    }

    /// Returns how many answers it waited for.
    fn stop_waiting(&mut self, ticket: Ticket) -> u64 {
        self.waiting.remove(&ticket).map_or(0, |it| {
            self.by_turn.remove(&(it.turn, ticket));
            self.by_page.remove(&(it.bucket, it.pages.start, ticket));
            it.answers
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: u64 = 32_768;

    fn add(backlog: &mut Backlog, ticket: u32, network: u32, block: u64) {
        backlog.add(
            Ticket(ticket),
            (Bucket(0), Network(network)),
            (128 * block..128 * (block + 1), 1),
        );
    }

    #[test]
    fn a_network_with_many_scans_holds_up_no_other() {
        let mut backlog = Backlog::new(1);
        (0..100).for_each(|ticket| add(&mut backlog, ticket, 0, ticket.into()));
        assert_eq!(backlog.begin(0, WINDOW, |_| true), [Ticket(0)]);
        add(&mut backlog, 500, 1, 500);
        assert_eq!(backlog.begin(0, WINDOW, |_| true), []);
        backlog.remove(Ticket(0));
        assert_eq!(backlog.begin(0, WINDOW, |_| true), [Ticket(500)]);
    }

    #[test]
    fn a_scan_takes_along_all_who_wait_for_its_pages() {
        let mut backlog = Backlog::new(1);
        (0..6).for_each(|ticket| add(&mut backlog, ticket, ticket, (ticket % 2).into()));
        let mut begun = backlog.begin(0, WINDOW, |_| true);
        begun.sort();
        assert_eq!(begun, [0, 2, 4].map(Ticket));
    }

    #[test]
    fn a_network_has_few_encrypted_scans_under_way_but_may_share_any() {
        let mut backlog = Backlog::of_runs();
        (0..100).for_each(|ticket| add(&mut backlog, ticket, 0, ticket.into()));
        assert_eq!(backlog.begin(0, WINDOW, |_| true).len(), MAX_FETCHES);
        backlog.handle_time(LEASE_MS);
        add(&mut backlog, 500, 1, 50);
        assert_eq!(backlog.begin(0, WINDOW, |_| true), [50, 500].map(Ticket));
        backlog.remove(Ticket(0));
        backlog.handle_time(LEASE_MS);
        assert_eq!(backlog.begin(0, WINDOW, |_| true).len(), 1);
    }

    #[test]
    fn a_thin_uplink_begins_only_what_it_can_soon_carry() {
        let mut backlog = Backlog::new(8);
        (0..6).for_each(|ticket| add(&mut backlog, ticket, ticket, 0));
        assert_eq!(backlog.begin(0, 256, |_| true).len(), 2);
        assert_eq!(backlog.begin(0, 256, |_| true), []);
    }

    #[test]
    fn a_scan_that_must_wait_for_a_partner_lets_others_pass() {
        let mut backlog = Backlog::new(8);
        (0..3).for_each(|ticket| add(&mut backlog, ticket, ticket, 0));
        assert_eq!(backlog.begin(0, WINDOW, |it| it == Ticket(1)), [Ticket(1)]);
        assert_eq!(backlog.begin(0, WINDOW, |_| true).len(), 2);
    }

    #[test]
    fn a_scan_that_is_not_answered_gives_up_its_place() {
        let mut backlog = Backlog::new(1);
        (0..2).for_each(|ticket| add(&mut backlog, ticket, 0, ticket.into()));
        backlog.begin(0, WINDOW, |_| true);
        backlog.handle_time(LEASE_MS);
        assert_eq!(backlog.begin(LEASE_MS, WINDOW, |_| true), [Ticket(1)]);
    }
}
