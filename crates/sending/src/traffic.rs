//! What relays have seen of the agent, and what that says of why alerts are not going out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lantern_protocol::{Directory, LayoutId, RelayId, Round, Settings, Shard};
use serde::{Deserialize, Serialize};

/// A gap in the offers that is longer than this, and than a few of the usual gaps, is an outage.
const OUTAGE_MS: u64 = 10_000;
const SPARE_PAGES: u64 = 2;
/// A shard's offers count as refused, or its pages as leaving her out, when this many of the last
/// few were. One relay can bring about a single such page, and so can a lost packet.
const RUN: usize = 3;
const REMEMBERED: usize = 6;
/// How long after a start the agent may take to link.
const START_MS: u64 = 15_000;
/// How long a relay's word that another copy linked is remembered.
const DISPLACED_MS: u64 = 30_000;

/// A time when the agent was off or cut off. Relays see these, and know that she sent nothing then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub from_ms: u64,
    pub to_ms: u64,
}

/// Why alerts are not all going out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    SecondCopy,
    Clock,
    NoRelays,
    Starting,
    Stalled(Vec<Shard>),
    /// With the relays' reasons.
    Refused(Vec<Shard>, Vec<String>),
    /// Their pages keep being chosen without her, although her links work.
    LeftOut(Vec<Shard>),
}

/// Since the agent started. None of it depends on what was sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub relays: usize,
    pub relays_linked: usize,
    /// Those of them that are reached only through another.
    pub detours: usize,
    pub last_offer_ms: Option<u64>,
    /// Sound invites name rounds that are far from this machine's clock.
    pub clock_is_off: bool,
    /// How many there have been of each size in bytes.
    pub offer_sizes: BTreeMap<usize, u64>,
    /// How many offers had another size than the last for their shard that was invited with as many lanes.
    #[serde(default)]
    pub offers_resized: u64,
    pub receipt_sizes: BTreeMap<usize, u64>,
    /// Counts by reason.
    pub offers_refused: BTreeMap<String, u64>,
    /// A shard that has no leader sends no invite, so this is where it says why.
    pub receipts_refused: BTreeMap<String, u64>,
    pub invites_rejected: BTreeMap<String, u64>,
    /// Pages that were chosen without her while her links worked.
    pub pages_left_out: u64,
    pub shards: Vec<ShardTraffic>,
    /// When each relay last said that another link with this key had taken this one's place.
    pub displaced: BTreeMap<RelayId, u64>,
    /// Set while the link is too thin for all her lanes.
    pub lanes_in_use: Option<u16>,
    pub started_ms: u64,
    /// A longer gap in a shard's offers is an outage.
    pub longest_gap_ms: u64,
    /// So is a longer one in its receipts, which come whoever's turn it is.
    pub longest_page_gap_ms: u64,
    /// On a rota her turn is not overdue before so many pages, however long they take.
    #[serde(skip)]
    turn_pages: u64,
    #[serde(skip)]
    layout: Option<LayoutId>,
    /// Receipts that come closer together count as one of those: they are what she slept through.
    #[serde(skip)]
    least_page_gap_ms: u64,
    /// When the agent last looked at its links, and last found that it could not have offered.
    #[serde(skip)]
    looked_ms: u64,
    #[serde(skip)]
    absent_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardTraffic {
    pub offer_ms: Option<u64>,
    pub receipt_ms: Option<u64>,
    /// By the lanes that were invited, since a rota's turns differ.
    #[serde(skip)]
    offer_bytes: BTreeMap<u16, usize>,
    #[serde(skip)]
    pages_since_offer: u64,
    /// When the last of those was counted.
    #[serde(skip)]
    counted_ms: u64,
    /// The latest first.
    #[serde(skip)]
    offers: VecDeque<Offer>,
    /// Whether each of her last turns left her out, the latest first.
    #[serde(skip)]
    left_out: VecDeque<bool>,
    /// Whether each of the last pages came after half an outage, likewise.
    #[serde(skip)]
    belated: VecDeque<bool>,
}

#[derive(Clone, Debug)]
struct Offer {
    round: Round,
    to: RelayId,
    refusal: Option<String>,
}

impl ShardTraffic {
    fn note_offer(&mut self, round: Round, to: RelayId, now_ms: u64) {
        (self.offer_ms, self.pages_since_offer) = (Some(now_ms), 0);
        self.offers.truncate(REMEMBERED - 1);
        self.offers.push_front(Offer {
            round,
            to,
            refusal: None,
        });
    }

    pub(crate) fn note_refusal(&mut self, round: Round, from: RelayId, reason: String) {
        if let Some(offer) = self
            .offers
            .iter_mut()
            .find(|it| (it.round, it.to) == (round, from))
        {
            offer.refusal = Some(reason);
        }
    }

    fn is_left_out(&self) -> bool {
        is_run(&self.left_out)
    }

    /// The latest reason, if many recent offers were refused.
    fn refusal(&self) -> Option<&str> {
        let reasons = || self.offers.iter().filter_map(|it| it.refusal.as_deref());
        reasons().next().filter(|_| reasons().count() >= RUN)
    }
}

impl Traffic {
    pub fn new(shards: u16, longest_gap_ms: u64, now_ms: u64) -> Self {
        Self {
            shards: vec![ShardTraffic::default(); shards.into()],
            started_ms: now_ms,
            longest_gap_ms,
            longest_page_gap_ms: longest_gap_ms,
            ..Self::default()
        }
    }

    pub(crate) fn follow(&mut self, directory: &Directory) {
        self.longest_gap_ms = outage_ms(directory);
        self.turn_pages =
            turn_pages(directory) + SPARE_PAGES * u64::from(directory.layout.is_some());
        // Under another layout she may have had fewer turns, or none.
        let layout = directory.layout_id();
        if std::mem::replace(&mut self.layout, layout) != layout {
            self.shards
                .iter_mut()
                .for_each(|it| it.pages_since_offer = 0);
        }
        self.least_page_gap_ms = u64::from(directory.settings.round_ms / 2);
        self.longest_page_gap_ms = gap_ms(&directory.settings, 1);
    }

    /// Call it several times a round.
    pub(crate) fn note_links(&mut self, (linked, all): (usize, usize), now_ms: u64) {
        (self.relays_linked, self.relays) = (linked, all);
        let has_slept = now_ms.abs_diff(self.looked_ms) > self.longest_page_gap_ms / 2;
        if has_slept || linked == 0 || self.clock_is_off {
            self.absent_ms = now_ms;
            // Her turn may pass meanwhile, so the count starts again, unless that turn was late already.
            let is_due = |it: u64| self.looked_ms.abs_diff(it) <= self.longest_gap_ms;
            (self.shards.iter_mut())
                .filter(|it| it.offer_ms.is_some_and(is_due))
                .for_each(|it| it.pages_since_offer = 0);
        }
        self.looked_ms = now_ms;
    }

    /// Relays that have long given no time may have had the wrong one themselves.
    pub(crate) fn note_silence(&mut self, for_ms: u64) {
        self.clock_is_off &= for_ms <= self.longest_gap_ms;
    }

    pub(crate) fn note_offer_size(&mut self, (shard, lanes): (Shard, u16), bytes: usize) {
        count(&mut self.offer_sizes, bytes);
        let last = self.shards[usize::from(shard.0)]
            .offer_bytes
            .insert(lanes, bytes);
        self.offers_resized += u64::from(last.is_some_and(|it| it != bytes));
    }

    pub(crate) fn note_shard_offer(&mut self, task: (Shard, Round), to: RelayId, now_ms: u64) {
        let (Shard(shard), round) = task;
        let shard = &mut self.shards[usize::from(shard)];
        // On waking she answers at once the invites that she slept through. That is one mishap.
        if (shard.offer_ms).is_some_and(|it| now_ms.abs_diff(it) < self.least_page_gap_ms) {
            shard.offers.pop_front();
        }
        shard.note_offer(round, to, now_ms);
    }

    /// If the gap before this offer was long, returns it up to when the agent was last away. In the rest
    /// the relays gave her no turn, and learnt nothing of her.
    pub(crate) fn note_offer(&mut self, now_ms: u64) -> Option<Outage> {
        self.note_links((self.relays_linked, self.relays), now_ms);
        self.clock_is_off = false;
        let from_ms = self.last_offer_ms.replace(now_ms)?;
        let is_hers = now_ms > from_ms + self.longest_gap_ms && self.absent_ms > from_ms;
        is_hers.then_some(Outage {
            from_ms,
            to_ms: self.absent_ms.min(now_ms),
        })
    }

    /// For each of her turns.
    /// `left_out_ms` is the start of its round, if it was made without her.
    pub(crate) fn note_turn(&mut self, shard: Shard, left_out_ms: Option<u64>) {
        // Invites go out before a round starts.
        let had_links = |start_ms| self.absent_ms + self.longest_page_gap_ms / 4 < start_ms;
        let is_left_out = left_out_ms.is_some_and(had_links);
        self.pages_left_out += u64::from(is_left_out);
        remember(&mut self.shards[usize::from(shard.0)].left_out, is_left_out);
    }

    pub(crate) fn note_receipt(&mut self, shard: Shard, now_ms: u64) {
        let shard = &mut self.shards[usize::from(shard.0)];
        if now_ms.abs_diff(shard.counted_ms) >= self.least_page_gap_ms {
            shard.pages_since_offer += 1;
            shard.counted_ms = now_ms;
        }
        let last_ms = shard.receipt_ms.replace(now_ms);
        let is_belated = last_ms.is_some_and(|it| now_ms > it + self.longest_page_gap_ms / 2);
        remember(&mut shard.belated, is_belated);
    }

    /// The shards that keep leaving out several rounds running, and yet have not stalled. A leader can
    /// do that and keep its post.
    pub fn slow_shards(&self, now_ms: u64) -> Option<Vec<Shard>> {
        self.shards_where(|it| is_run(&it.belated) && self.has_pages(it, now_ms))
    }

    fn has_offers(&self, shard: &ShardTraffic, now_ms: u64) -> bool {
        (shard.offer_ms).is_some_and(|it| now_ms.abs_diff(it) <= self.longest_gap_ms)
    }

    fn has_pages(&self, shard: &ShardTraffic, now_ms: u64) -> bool {
        (shard.receipt_ms).is_some_and(|it| now_ms.abs_diff(it) <= self.longest_page_gap_ms)
    }

    /// She waits for a first receipt or a first turn, and no shard has been without pages for too long.
    fn is_starting(&self, now_ms: u64) -> bool {
        let age_ms = now_ms.abs_diff(self.started_ms);
        let is_new = |it: &ShardTraffic| it.offer_ms.and(it.receipt_ms).is_none();
        let limit_ms = match self.shards.iter().all(|it| self.has_pages(it, now_ms)) {
            true => self.longest_gap_ms,
            false => self.longest_page_gap_ms,
        };
        age_ms < START_MS + limit_ms && self.shards.iter().any(is_new)
    }

    pub fn is_offering(&self, now_ms: u64) -> bool {
        (self.shards.iter()).any(|shard| self.has_offers(shard, now_ms))
    }

    /// One cause is not also reported as its effects.
    pub fn troubles(&self, now_ms: u64) -> Vec<Trouble> {
        // One relay's word proves nothing.
        let displacers = (self.displaced.values()).filter(|at| now_ms < *at + DISPLACED_MS);
        let age_ms = now_ms.abs_diff(self.started_ms);
        let whole = match () {
            () if displacers.count() >= self.relays.clamp(1, 2) => Trouble::SecondCopy,
            () if self.clock_is_off => Trouble::Clock,
            () if self.relays_linked == 0 && age_ms > START_MS / 3 => Trouble::NoRelays,
            () if self.is_starting(now_ms) => Trouble::Starting,
            () => return self.troubles_of_shards(now_ms),
        };
        vec![whole]
    }

    fn troubles_of_shards(&self, now_ms: u64) -> Vec<Trouble> {
        let is_left_out = |it: &ShardTraffic| {
            it.is_left_out() && it.refusal().is_none() && self.has_pages(it, now_ms)
        };
        let is_live = |it: &ShardTraffic| {
            let awaits_first_turn = it.offer_ms.is_none()
                && now_ms.abs_diff(self.started_ms) < START_MS + self.longest_gap_ms;
            let awaits_turn = awaits_first_turn || it.pages_since_offer < self.turn_pages;
            (awaits_turn || self.has_offers(it, now_ms)) && self.has_pages(it, now_ms)
        };
        let reasons = BTreeSet::from_iter(self.shards.iter().filter_map(ShardTraffic::refusal));
        let reasons = Vec::from_iter(reasons.into_iter().map(String::from));
        let troubles = [
            (self.shards_where(|it| !is_live(it) && !is_left_out(it))).map(Trouble::Stalled),
            (self.shards_where(|it| it.refusal().is_some()))
                .map(|it| Trouble::Refused(it, reasons)),
            self.shards_where(is_left_out).map(Trouble::LeftOut),
        ];
        troubles.into_iter().flatten().collect()
    }

    fn shards_where(&self, test: impl Fn(&ShardTraffic) -> bool) -> Option<Vec<Shard>> {
        let shards = (0..).map(Shard).zip(&self.shards).filter(|it| test(it.1));
        Some(Vec::from_iter(shards.map(|it| it.0))).filter(|it| !it.is_empty())
    }
}

/// The longest gap in a healthy shard's offers.
pub fn outage_ms(directory: &Directory) -> u64 {
    gap_ms(&directory.settings, turn_pages(directory))
}

/// A new leader may take up a rota just past her turn, when she had almost waited out a cycle.
fn turn_pages(directory: &Directory) -> u64 {
    match directory.layout {
        Some(_) => 1,
        None => 2 * directory.cycle_pages() - 1,
    }
}

/// The longest that so many pages may take without an outage.
fn gap_ms(settings: &Settings, pages: u64) -> u64 {
    OUTAGE_MS.max((pages + SPARE_PAGES) * settings.page_gap_ms())
}

fn remember(last: &mut VecDeque<bool>, is_so: bool) {
    last.truncate(REMEMBERED - 1);
    last.push_front(is_so);
}

fn is_run(last: &VecDeque<bool>) -> bool {
    last.iter().filter(|it| **it).count() >= RUN
}

pub(crate) fn count<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K) {
    *counts.entry(key).or_default() += 1;
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 100_000;

    fn healthy() -> Traffic {
        let mut traffic = Traffic::new(4, 10_000, 0);
        (traffic.relays, traffic.relays_linked) = (6, 6);
        for shard in 0..4 {
            (0..6).for_each(|round| {
                traffic.shards[shard].note_offer(Round(round), RelayId(0), NOW_MS)
            });
            traffic.note_receipt(Shard(shard as u16), NOW_MS);
        }
        traffic
    }

    #[test]
    fn one_stalled_shard_is_named_and_blamed_on_the_relays() {
        let mut traffic = healthy();
        assert_eq!(traffic.troubles(NOW_MS), []);
        traffic.note_receipt(Shard(2), NOW_MS - 10_001);
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::Stalled(vec![Shard(2)])]);
        traffic.relays_linked = 0;
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::NoRelays]);
        traffic.clock_is_off = true;
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::Clock]);
        traffic.note_silence(traffic.longest_gap_ms);
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::Clock]);
        traffic.note_silence(traffic.longest_gap_ms + 1);
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::NoRelays]);
    }

    #[test]
    fn a_dead_shard_is_named_at_once_however_far_apart_her_turns_are() {
        let mut traffic = Traffic::new(2, 10_000, 0);
        (
            traffic.relays,
            traffic.relays_linked,
            traffic.longest_gap_ms,
        ) = (6, 6, 900_000);
        (0..2).for_each(|shard| traffic.note_receipt(Shard(shard), NOW_MS));
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::Starting]);
        for _ in ["before her first turn", "after it"] {
            traffic.note_receipt(Shard(0), NOW_MS + 10_001);
            let stalled = Trouble::Stalled(vec![Shard(1)]);
            assert_eq!(traffic.troubles(NOW_MS + 10_001), [stalled]);
            (traffic.shards.iter_mut()).for_each(|it| it.note_offer(Round(1), RelayId(0), NOW_MS));
        }
        assert_eq!(traffic.troubles(NOW_MS + 10_000), []);
    }

    #[test]
    fn after_an_outage_a_rota_is_not_called_stalled_while_she_waits_for_her_turn() {
        let mut traffic = Traffic {
            turn_pages: 99,
            least_page_gap_ms: 1000,
            longest_gap_ms: 202_000,
            ..healthy()
        };
        let troubles = (0..100).map(|page| {
            let now_ms = NOW_MS + 3_600_000 + 2000 * page;
            (0..4).for_each(|shard| traffic.note_receipt(Shard(shard), now_ms));
            traffic.troubles(now_ms)
        });
        let troubles = Vec::from_iter(troubles);
        assert!(troubles[..90].iter().all(Vec::is_empty));
        assert!(matches!(troubles[99][..], [Trouble::Stalled(_)]));
    }

    #[test]
    fn nor_is_it_when_she_wakes_to_the_receipts_that_she_slept_through() {
        let mut traffic = Traffic {
            turn_pages: 99,
            least_page_gap_ms: 1000,
            longest_gap_ms: 202_000,
            ..healthy()
        };
        let now_ms = NOW_MS + 3_600_000;
        (0..400).for_each(|nth| traffic.note_receipt(Shard(nth % 4), now_ms));
        assert_eq!(traffic.troubles(now_ms), []);
        for now_ms in (1..100).map(|page| now_ms + 2000 * page) {
            (0..4).for_each(|shard| traffic.note_receipt(Shard(shard), now_ms));
        }
        let with_no_turn = traffic.troubles(now_ms + 198_000);
        assert!(matches!(with_no_turn[..], [Trouble::Stalled(_)]));
    }

    #[test]
    fn nor_when_she_slept_through_a_turn_unless_it_was_overdue_before() {
        let is_stalled = |pages_before: u64| {
            let mut traffic = Traffic {
                turn_pages: 99,
                least_page_gap_ms: 1000,
                longest_gap_ms: 202_000,
                looked_ms: NOW_MS,
                ..healthy()
            };
            let (before, after) = (1..=pages_before, 1800..1850);
            for now_ms in before.chain(after).map(|round| NOW_MS + 2000 * round) {
                traffic.note_links((6, 6), now_ms);
                (0..4).for_each(|shard| traffic.note_receipt(Shard(shard), now_ms));
            }
            !traffic.troubles(traffic.looked_ms).is_empty()
        };
        assert_eq!([49, 102].map(is_stalled), [false, true]);
    }

    #[test]
    fn refused_offers_are_a_problem_while_they_last() {
        let mut traffic = healthy();
        // The first got no offer, so its word counts for nothing.
        for relay in [1, 0].map(RelayId) {
            assert_eq!(traffic.troubles(NOW_MS), []);
            for round in 3..6 {
                traffic.shards[0].note_refusal(Round(round), relay, "late".into());
            }
        }
        let refused = Trouble::Refused(vec![Shard(0)], vec!["late".into()]);
        assert_eq!(traffic.troubles(NOW_MS), [refused]);
        (6..10).for_each(|round| traffic.shards[0].note_offer(Round(round), RelayId(0), NOW_MS));
        assert_eq!(traffic.troubles(NOW_MS), []);
    }

    #[test]
    fn offers_that_she_makes_together_on_waking_are_no_run_of_refusals() {
        let is_refused = |gap_ms: u64| {
            let mut traffic = Traffic {
                least_page_gap_ms: 500,
                ..healthy()
            };
            for nth in 0..5 {
                let (round, now_ms) = (Round(6 + nth), NOW_MS + 5000 + nth * gap_ms);
                traffic.note_shard_offer((Shard(0), round), RelayId(0), now_ms);
                traffic.shards[0].note_refusal(round, RelayId(0), "late".into());
            }
            matches!(traffic.troubles(NOW_MS + 9000)[..], [Trouble::Refused(..)])
        };
        assert_eq!([5, 1000].map(is_refused), [false, true]);
    }

    #[test]
    fn a_run_of_pages_without_her_is_reported_unless_her_links_were_down() {
        for (absent_ms, expected) in [
            (0, vec![Trouble::LeftOut(vec![Shard(1)])]),
            (NOW_MS, vec![]),
        ] {
            let mut traffic = Traffic {
                absent_ms,
                ..healthy()
            };
            for left_out_ms in [Some(NOW_MS), None, Some(NOW_MS), None, Some(NOW_MS)] {
                assert_eq!(traffic.troubles(NOW_MS), []);
                traffic.note_turn(Shard(1), left_out_ms);
            }
            assert_eq!(traffic.troubles(NOW_MS), expected);
        }
    }

    #[test]
    fn a_gap_in_the_offers_is_hers_only_if_she_was_away() {
        let is_hers = |linked, step_ms| {
            let mut traffic = healthy();
            traffic.note_offer(NOW_MS);
            let times = (NOW_MS..NOW_MS + 20_000).step_by(step_ms);
            times.for_each(|now_ms| traffic.note_links((linked, 6), now_ms));
            traffic.note_offer(NOW_MS + 20_000).is_some()
        };
        assert!(!is_hers(3, 250));
        assert!(is_hers(0, 250) && is_hers(3, 20_000));
    }

    #[test]
    fn her_outage_ends_when_she_is_back_though_the_relays_run_no_rounds_until_later() {
        let mut traffic = healthy();
        traffic.note_offer(NOW_MS);
        let (back_ms, invited_ms) = (NOW_MS + 60_000, NOW_MS + 3_600_000);
        let times = (back_ms..invited_ms).step_by(250);
        times.for_each(|now_ms| traffic.note_links((6, 6), now_ms));
        let outage = traffic.note_offer(invited_ms).unwrap();
        assert_eq!((outage.from_ms, outage.to_ms), (NOW_MS, back_ms));
    }

    #[test]
    fn a_second_copy_takes_the_word_of_two_relays() {
        let mut traffic = healthy();
        traffic.displaced.insert(RelayId(0), NOW_MS);
        assert_eq!(traffic.troubles(NOW_MS), []);
        traffic.displaced.insert(RelayId(1), NOW_MS);
        assert_eq!(traffic.troubles(NOW_MS), [Trouble::SecondCopy]);
    }
}
