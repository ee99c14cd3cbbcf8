//! Which fetches begin next.
//!
//! Networks take turns. A fetch that begins takes along all that wait for any of its pages, so a crowd
//! shares its scans, and then stays together as it works back through the same pages.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use lantern_feed::Network;
use lantern_protocol::Bucket;
use lantern_subscription::frames::MAX_FETCH_PAGES;
use lantern_subscription::partner_frames::Ticket;

/// Fetches that take longer leave the window, so that those of a slow partner hold up no others.
pub(super) const LEASE_MS: u64 = 2000;
/// Fetches that are sent to the back between two looks at the clock.
const MOST_PUT_OFF: usize = 1024;

/// Of fetches of one kind.
pub(super) struct Backlog {
    /// Those under way that no other took along.
    most_leaders: usize,
    waiting: BTreeMap<Ticket, Waiting>,
    by_turn: BTreeSet<(u64, Ticket)>,
    by_page: BTreeSet<(Bucket, u64, Ticket)>,
    /// Of the fetch that began last, and of each network's next.
    turn: u64,
    turns: HashMap<Network, u64>,
    running: BTreeMap<Ticket, Lease>,
    answers: u64,
    leaders: usize,
    put_off: usize,
}

struct Waiting {
    turn: u64,
    bucket: Bucket,
    pages: Range<u64>,
}

struct Lease {
    answers: u64,
    is_leader: bool,
    until_ms: u64,
}

impl Backlog {
    pub fn new(most_leaders: usize) -> Self {
        Self {
            most_leaders,
            waiting: BTreeMap::new(),
            by_turn: BTreeSet::new(),
            by_page: BTreeSet::new(),
            turn: 0,
            turns: HashMap::new(),
            running: BTreeMap::new(),
            answers: 0,
            leaders: 0,
            put_off: 0,
        }
    }

    pub fn add(&mut self, ticket: Ticket, (bucket, network): (Bucket, Network), pages: Range<u64>) {
        let next = self.turns.entry(network).or_default();
        let turn = self.turn.max(*next);
        *next = turn + (pages.end - pages.start);
        self.by_turn.insert((turn, ticket));
        self.by_page.insert((bucket, pages.start, ticket));
        self.waiting.insert(
            ticket,
            Waiting {
                turn,
                bucket,
                pages,
            },
        );
    }

    /// Whether it waits, runs or has done neither.
    pub fn remove(&mut self, ticket: Ticket) {
        self.stop_waiting(ticket);
        if let Some(lease) = self.running.remove(&ticket) {
            self.answers -= lease.answers;
            self.leaders -= usize::from(lease.is_leader);
        }
    }

    pub fn handle_time(&mut self, now_ms: u64) {
        self.put_off = 0;
        let over = self.running.iter().filter(|(_, it)| it.until_ms <= now_ms);
        for ticket in Vec::from_iter(over.map(|(ticket, _)| *ticket)) {
            self.remove(ticket);
        }
        self.turns
            .retain(|_, next| *next > self.turn && !self.waiting.is_empty());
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
            && self.leaders < self.most_leaders
            && let Some((&(turn, leader), &(last, _))) =
                self.by_turn.first().zip(self.by_turn.last())
        {
            if !is_ready(leader) {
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
            self.turn = turn;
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
                let (is_leader, until_ms) = (ticket == leader, now_ms + LEASE_MS);
                self.running.insert(
                    ticket,
                    Lease {
                        answers,
                        is_leader,
                        until_ms,
                    },
                );
                self.answers += answers;
                begun.push(ticket);
            }
            self.leaders += 1;
        }
        begun
    }

    /// Returns how many pages it waited for.
    fn stop_waiting(&mut self, ticket: Ticket) -> u64 {
        self.waiting.remove(&ticket).map_or(
            0,
            |Waiting {
                 turn,
                 bucket,
                 pages,
             }| {
                self.by_turn.remove(&(turn, ticket));
                self.by_page.remove(&(bucket, pages.start, ticket));
                pages.end - pages.start
            },
        )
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
            128 * block..128 * (block + 1),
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
