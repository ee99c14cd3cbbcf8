//! Using fewer lanes on a link that is too thin for them all. At the light pace, [parts](crate::portion) stand for lanes.
//!
//! The rule sees only which offers and receipts came late, and how much the links hold. Offers have one size, real or not, so it never follows
//! the alerts.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::{RelayId, Round, Shard};

/// Lateness is judged over this many rounds. Those between two of her turns do not count.
const WINDOW_ROUNDS: u64 = 4;
/// The link is too thin if more than one offer in this many is late.
const LATE_DIVISOR: usize = 4;
/// Or one in this many, while receipts are late too. A link that is only just too thin is full all
/// the time, and yet most offers get through.
const CROWDED_LATE_DIVISOR: usize = 8;
/// An offer that sat in a queue is called late only when it arrives, so it is kept for this many windows.
const KEPT_WINDOWS: u64 = 4;
/// A try ends once the links hold this fraction of a round's offers more than before it. Relays complain
/// only seconds later, and the queue then takes as long again to drain.
const QUEUED_DIVISOR: usize = 8;
/// The links are swamped if they are given this many times what they deliver. A few dead relays hold up less.
const SWAMPED_FACTOR: usize = 3;
/// They are overrun if they leave one byte in this many undelivered, in two rounds running.
const OVERRUN_DIVISOR: usize = 4;
/// She then uses so many eighths of what they carry, and the rest drains the queue.
const OVERRUN_EIGHTHS: usize = 3;
/// Windows without trouble before more lanes are tried. Each failed try doubles it, up to the most.
const FIRST_WAIT_WINDOWS: u32 = 2;
const MOST_WAIT_WINDOWS: u32 = 512;
/// A try adds one lane for every so many, and at least one.
const TRY_DIVISOR: u16 = 4;
/// After so many windows without trouble, a link that was once too thin is like any other.
const FORGETTING_WINDOWS: u32 = 32;
/// After an outage, her links make their handshakes for about this long, and TCP carries her offers.
const RETURN_ROUNDS: u64 = 6;

#[derive(Default)]
pub struct LaneLimit {
    /// `None` while all lanes are in use.
    limit: Option<u16>,
    /// What trouble last brought it down to. She comes back from an outage with no more.
    fallback: Option<u16>,
    /// In these rounds she uses half her lanes at most, since all of them may only just have fitted.
    returning: Range<u64>,
    /// She has had no link at some time since this window began. A stall of the relays needs no handshakes.
    was_cut_off: bool,
    /// The longest gap between offers that is no absence, the newest round with one, and the rounds in such gaps.
    usual_gap: u64,
    newest: u64,
    between_turns: u64,
    window: u64,
    /// For each recent offer, its window, the relay that got it, and whether that has called it late.
    offers: BTreeMap<(Shard, Round), (u64, RelayId, bool)>,
    /// The last window in which each relay called an offer late.
    complaints: BTreeMap<RelayId, u64>,
    /// Of this window's offers, how many there are and how many are late.
    made: usize,
    late: usize,
    /// Earlier windows' offers that were called late in this one.
    overdue: usize,
    /// Receipts were late in this window, so complaints may be too.
    was_crowded: bool,
    /// The most offers that the links have held in this window, and that they may hold in a try.
    queued: usize,
    queue_bound: usize,
    calm_windows: u32,
    failed_tries: u32,
    is_trying: bool,
    /// The lanes before the last try.
    untried: u16,
    /// The offers of a try that failed are still queued, and make later ones late.
    is_draining: bool,
    /// The last window halved the lanes, so what is overdue from it has been answered.
    was_thin: bool,
    /// The limit before the links were swamped, and the bytes that did it, while that may prove an outage.
    swamped: Option<(Option<u16>, usize)>,
    /// It has been taken for one since the last calm window, and will not be again.
    was_excused: bool,
    /// No try has failed since the links were swamped or overrun, so each doubles the lanes.
    doubles: bool,
    /// The links fell behind in the last round that was measured.
    fell_behind: bool,
}

impl LaneLimit {
    /// Offers may be so many rounds apart while all is well, as on a rota.
    pub fn expect_gaps_of(&mut self, rounds: u64) {
        self.usual_gap = rounds;
    }

    /// The most lanes to offer in `round`, of the `listed`.
    pub fn lanes(&mut self, round: Round, listed: u16) -> u16 {
        match round.0.abs_diff(self.newest) {
            gap if gap > self.usual_gap => self.newest = round.0,
            gap if round.0 > self.newest => {
                (self.newest, self.between_turns) = (round.0, self.between_turns + gap - 1);
            }
            _ => {}
        }
        // Shards' rounds overlap, so the last window's offers are no news. Earlier ones mean that a
        // clock has been set back.
        let window = round.0.saturating_sub(self.between_turns) / WINDOW_ROUNDS;
        if window > self.window || window + 1 < self.window {
            let last = std::mem::replace(&mut self.window, window);
            let was_away = last > 0 && window > last + 1;
            if std::mem::take(&mut self.was_cut_off) && was_away {
                self.returning = round.0 - 1..round.0 + RETURN_ROUNDS;
            }
            self.judge(listed);
            // A try may have passed only because no complaint could come.
            if was_away && self.fallback.is_some() {
                (self.limit, self.calm_windows, self.is_trying) = (self.fallback, 0, false);
            }
        } else if self.is_trying && (self.is_troubled() || self.queued > self.queue_bound) {
            self.end_try();
        }
        let most = match self.returning.contains(&round.0) {
            true => listed.div_ceil(2),
            false => listed,
        };
        self.limit.unwrap_or(listed).min(most)
    }

    /// `Some` while the link is too thin for all her lanes.
    pub fn limit(&self) -> Option<u16> {
        self.limit
    }

    pub fn handle_offer(&mut self, shard: Shard, round: Round, to: RelayId) {
        self.offers.insert((shard, round), (self.window, to, false));
        self.made += 1;
    }

    /// A relay has called the offer late, or its link would not take it. One relay's word should not cost
    /// lanes, so it takes a second relay's complaint of another offer, unless she has offered to no other.
    pub fn handle_late(&mut self, relay: RelayId, shard: Shard, round: Round) {
        let is_other = |it: &RelayId| *it != relay;
        let is_alone = !self.complaints.keys().any(is_other)
            && (self.offers.values()).any(|(_, to, _)| is_other(to));
        if let Some((window, to, is_late)) = self.offers.get_mut(&(shard, round))
            && *to == relay
            && !std::mem::replace(is_late, true)
        {
            self.complaints.insert(relay, self.window);
            let counted = usize::from(!is_alone);
            match *window == self.window {
                true => self.late += counted,
                false => self.overdue += counted,
            }
        }
    }

    /// Whether [`Self::handle_queues`] matters now. Most agents never need to ask their links.
    pub fn wants_queues(&self) -> bool {
        self.limit.is_some() || self.is_trying
    }

    /// The bytes that each link has yet to deliver, when an offer takes `offer_bytes` in all.
    pub fn handle_queues(&mut self, queues: impl Iterator<Item = usize>, offer_bytes: usize) {
        self.queued = self.queued.max(backlog(queues) / offer_bytes.max(1));
    }

    /// In about a round, the links have `delivered` so many bytes and been given so many, with `lanes` in use.
    ///
    /// Halving takes too long on a link that is far too thin, and the queue that it leaves makes every offer
    /// late for minutes. So she goes straight to a quarter of what it carries, and stays there while the queue drains.
    /// A short outage looks the same until its queue goes all at once, and she then takes her lanes back.
    ///
    /// A link with about half the room is told from a short outage by a second such round, and from dead relays by complaints.
    pub fn handle_flow(&mut self, delivered: usize, given: usize, lanes: u16) {
        let falls_behind = delivered < given - given / OVERRUN_DIVISOR;
        let is_overrun = std::mem::replace(&mut self.fell_behind, falls_behind) && falls_behind;
        let carried = usize::from(lanes) * delivered / given.max(1);
        if let Some((limit, _)) = self
            .swamped
            .take_if(|it| delivered * SWAMPED_FACTOR >= it.1)
        {
            (self.limit, self.fallback, self.was_excused) = (limit, limit, true);
        } else if delivered * SWAMPED_FACTOR < given {
            self.swamped = self
                .swamped
                .or((!self.was_excused).then_some((self.limit, given)));
            self.drain_at(carried / (SWAMPED_FACTOR + 1));
        } else if is_overrun && self.is_troubled() {
            self.drain_at(carried * OVERRUN_EIGHTHS / 8);
        }
        self.is_draining |= self.limit.is_some() && delivered > given * SWAMPED_FACTOR;
    }

    /// She has no link to any relay.
    pub fn handle_cut_off(&mut self) {
        self.was_cut_off = true;
    }

    /// Many replicas' receipts are late together. That alone takes no lanes, but none come back meanwhile.
    pub fn handle_crowded(&mut self) {
        self.was_crowded = true;
    }

    /// Whether as many offers are late as would make one round thin.
    fn is_troubled(&self) -> bool {
        (self.late + self.overdue) * LATE_DIVISOR > self.made / WINDOW_ROUNDS as usize
    }

    /// At the first signs, before a queue has built up.
    fn end_try(&mut self) {
        self.fall_to(self.untried);
        self.failed_tries += 1;
        (self.is_trying, self.is_draining, self.doubles) = (false, true, false);
    }

    fn drain_at(&mut self, lanes: usize) {
        self.fall_to(lanes as u16);
        (self.is_trying, self.is_draining, self.doubles) = (false, true, true);
    }

    fn fall_to(&mut self, lanes: u16) {
        self.limit = Some(lanes.max(1));
        (self.fallback, self.calm_windows) = (self.limit, 0);
    }

    fn judge(&mut self, listed: u16) {
        let overdue = if self.was_thin { 0 } else { self.overdue };
        let is_full = self.was_crowded && (self.late + overdue) * CROWDED_LATE_DIVISOR > self.made;
        let is_thin = is_full || self.late * LATE_DIVISOR > self.made;
        self.was_thin = is_thin;
        // A want of complaints means nothing if no offer went, or no complaint could come.
        let is_calm = self.made > 0 && !self.was_crowded && !self.is_troubled();
        let each_round = self.made / WINDOW_ROUNDS as usize;
        self.queue_bound = std::mem::take(&mut self.queued) + (each_round / QUEUED_DIVISOR).max(1);
        (self.made, self.late, self.overdue, self.was_crowded) = (0, 0, 0, false);
        (self.offers).retain(|_, (window, ..)| *window + KEPT_WINDOWS > self.window);
        (self.complaints).retain(|_, window| *window + KEPT_WINDOWS > self.window);
        let lanes = self.limit.unwrap_or(listed);
        if std::mem::take(&mut self.is_draining) {
            return;
        }
        if !is_calm && self.is_trying {
            return self.end_try();
        }
        if is_thin {
            return self.fall_to(lanes / 2);
        }
        if !is_calm {
            self.calm_windows = 0;
            return;
        }
        let was_trying = std::mem::take(&mut self.is_trying);
        (self.swamped, self.was_excused) = (None, false);
        self.calm_windows += 1;
        if self.limit.is_none() && self.calm_windows >= FORGETTING_WINDOWS && !was_trying {
            self.fallback = None;
        }
        if was_trying {
            (self.failed_tries, self.calm_windows) = (0, FIRST_WAIT_WINDOWS);
        }
        let wait = FIRST_WAIT_WINDOWS.saturating_mul(2u32.saturating_pow(self.failed_tries));
        if self.limit.is_some() && self.calm_windows >= wait.min(MOST_WAIT_WINDOWS) {
            (self.is_trying, self.untried) = (true, lanes);
            let step = if self.doubles {
                lanes
            } else {
                lanes / TRY_DIVISOR
            };
            let more = lanes.saturating_add(step.max(1));
            self.limit = Some(more).filter(|more| *more < listed);
        }
    }
}

/// The sum of the links' queues. The fullest is left out, since its relay may be dead or lying.
pub(crate) fn backlog(queues: impl Iterator<Item = usize>) -> usize {
    let (all, most) = queues.fold((0, 0), |(all, most), it| (all + it, it.max(most)));
    all - most
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes used in each of `rounds`, on a link where the leader calls an offer late `complaints(lanes)` times.
    fn run(
        limit: &mut LaneLimit,
        rounds: std::ops::Range<u64>,
        complaints: impl Fn(u16) -> usize,
    ) -> Vec<u16> {
        Vec::from_iter(rounds.map(Round).map(|round| {
            let lanes = limit.lanes(round, 8);
            limit.handle_offer(Shard(0), round, RelayId(0));
            (0..complaints(lanes)).for_each(|_| limit.handle_late(RelayId(0), Shard(0), round));
            lanes
        }))
    }

    #[test]
    fn a_thin_link_settles_on_the_lanes_that_it_carries_and_gets_the_rest_back() {
        let limit = &mut LaneLimit::default();
        let lanes = run(limit, 0..1000, |lanes| if lanes > 3 { 4 } else { 0 });
        assert!(
            lanes.iter().filter(|lanes| **lanes == 3).count() > 900,
            "{lanes:?}"
        );
        assert_eq!(limit.limit(), Some(3));
        assert_eq!(run(limit, 1000..4000, |_| 0).last(), Some(&8));
        assert_eq!(limit.limit(), None);
    }

    #[test]
    #[should_panic(expected = "open bug: thin-after-a-stall")]
    fn all_lanes_are_back_soon_after_two_minutes_of_lateness() {
        let limit = &mut LaneLimit::default();
        assert_eq!(run(limit, 0..60, |_| 4).last(), Some(&1));
        let lanes = run(limit, 60..75, |_| 0);
        assert_eq!(lanes.last(), Some(&8), "open bug: thin-after-a-stall");
    }

    #[test]
    fn no_lane_comes_back_while_complaints_or_receipts_are_held_up() {
        let troubles: [fn(&mut LaneLimit, Round); 2] = [
            |limit, _| limit.handle_crowded(),
            |limit, round| {
                (0..4).for_each(|it| limit.handle_late(RelayId(it), Shard(0), Round(round.0 - 5)))
            },
        ];
        for trouble in troubles {
            let limit = &mut LaneLimit::default();
            run(limit, 0..16, |_| 4);
            for round in 16..200 {
                assert_eq!(run(limit, round..round + 1, |_| 0), [1]);
                trouble(limit, Round(round));
            }
            assert_eq!(run(limit, 200..300, |_| 0).last(), Some(&8));
        }
    }

    #[test]
    fn shards_whose_rounds_overlap_are_judged_over_whole_windows() {
        let limit = &mut LaneLimit::default();
        for (round, shard) in (1..40).flat_map(|round| (0..48).map(move |shard| (round, shard))) {
            // The second and fourth offers are still those of the round before.
            let round = Round(round - u64::from([1, 3].contains(&shard)));
            assert_eq!(limit.lanes(round, 8), 8);
            limit.handle_offer(Shard(shard), round, RelayId(0));
            if shard == 0 {
                (0..4).for_each(|it| limit.handle_late(RelayId(it), Shard(shard), round));
            }
        }
    }

    #[test]
    fn complaints_that_come_a_window_late_halve_the_lanes_once_if_receipts_are_late_too() {
        for (is_crowded, fewest) in [(false, 8), (true, 4)] {
            let (limit, mut lanes) = (&mut LaneLimit::default(), Vec::new());
            for round in 0..40 {
                lanes.extend(run(limit, round..round + 1, |_| 0));
                let earlier = round.checked_sub(WINDOW_ROUNDS);
                if let Some(earlier) = earlier.filter(|it| lanes[*it as usize] > 4) {
                    (0..4).for_each(|it| limit.handle_late(RelayId(it), Shard(0), Round(earlier)));
                }
                if is_crowded {
                    limit.handle_crowded();
                }
            }
            assert_eq!(lanes.iter().min(), Some(&fewest));
        }
    }

    #[test]
    fn after_an_outage_she_uses_half_her_lanes_and_then_what_recent_trouble_left_her() {
        for (back, lanes) in [(100, 4), (1000, 8)] {
            let limit = &mut LaneLimit::default();
            run(limit, 0..5, |_| 4);
            assert_eq!(run(limit, 5..back - 15, |_| 0).last(), Some(&8));
            limit.handle_cut_off();
            assert_eq!(run(limit, back..back + 6, |_| 0), [4; 6]);
            assert_eq!(run(limit, back + 6..back + 8, |_| 0), [lanes; 2]);
            assert_eq!(run(limit, back + 8..back + 60, |_| 0).last(), Some(&8));
        }
    }

    #[test]
    fn on_a_rota_one_late_turn_costs_nothing_and_lanes_come_back_after_several() {
        for (late_turns, fewest) in [(1, 8), (4, 4)] {
            let limit = &mut LaneLimit::default();
            limit.expect_gaps_of(10);
            let lanes = Vec::from_iter((100..200).flat_map(|turn| {
                let is_late = (120..120 + late_turns).contains(&turn);
                run(limit, 8 * turn..8 * turn + 1, |_| 4 * usize::from(is_late))
            }));
            assert!(lanes.iter().min() <= Some(&fewest) && lanes.last() == Some(&8));
            assert_eq!(lanes.iter().all(|it| *it == 8), fewest == 8);
        }
    }

    #[test]
    fn a_stall_of_the_relays_takes_no_lanes_from_a_sound_link() {
        let limit = &mut LaneLimit::default();
        run(limit, 0..20, |_| 0);
        assert_eq!(run(limit, 60..70, |_| 0), [8; 10]);
    }

    #[test]
    fn windows_go_on_after_a_clock_is_set_back() {
        let limit = &mut LaneLimit::default();
        run(limit, 1000..1016, |_| 4);
        assert_eq!(run(limit, 0..100, |_| 0).last(), Some(&8));
    }

    #[test]
    fn a_try_that_fails_lasts_one_round() {
        let lanes = run(&mut LaneLimit::default(), 0..200, |lanes| {
            if lanes > 3 { 4 } else { 0 }
        });
        let settled = &lanes[lanes.iter().position(|lanes| *lanes == 3).unwrap()..];
        assert!(settled.contains(&4) && settled.iter().all(|lanes| *lanes >= 3));
        assert!(settled.windows(2).all(|pair| pair != [4, 4]));
    }

    #[test]
    fn a_try_ends_when_several_links_back_up_before_any_relay_complains() {
        let tried = |queues: [usize; 2]| {
            let limit = &mut LaneLimit::default();
            run(limit, 0..16, |_| 4);
            Vec::from_iter((16..200).map(|round| {
                let lanes = run(limit, round..round + 1, |_| 0)[0];
                limit.handle_queues(
                    queues.map(|it| it * usize::from(lanes > 1)).into_iter(),
                    1000,
                );
                lanes
            }))
        };
        let lanes = tried([5000, 5000]);
        assert!(lanes.contains(&2) && lanes.windows(2).all(|pair| pair.contains(&1)));
        assert_eq!(tried([50_000, 0]).last(), Some(&8));
    }

    #[test]
    fn relays_that_got_no_offer_cannot_take_lanes_away() {
        let mut limit = LaneLimit::default();
        for round in (0..20).map(Round) {
            assert_eq!(limit.lanes(round, 8), 8);
            limit.handle_offer(Shard(0), round, RelayId(0));
            (3..9).for_each(|relay| limit.handle_late(RelayId(relay), Shard(0), round));
        }
    }

    #[test]
    fn dead_relays_that_hold_up_half_her_bytes_take_no_lanes() {
        let limit = &mut LaneLimit::default();
        for round in 0..20 {
            assert_eq!(run(limit, round..round + 1, |_| 0), [8]);
            limit.handle_flow(500, 1000, 8);
        }
    }

    #[test]
    fn one_leader_of_two_cannot_take_lanes_away() {
        let mut limit = LaneLimit::default();
        for round in (0..100).map(Round) {
            assert_eq!(limit.lanes(round, 8), 8);
            (0..2).for_each(|it| limit.handle_offer(Shard(it), round, RelayId(it)));
            (0..2).for_each(|_| limit.handle_late(RelayId(0), Shard(0), round));
        }
    }
}
