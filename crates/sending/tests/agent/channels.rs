//! The links at the light pace, against leaders who are played by the test.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    CertifiedReceipt, Columns, Directories, Offers, OrganizerId, OwnOffer, PaceFor, PageNumber,
    Receipt, RelayId, Round, Settings, Shard, Stretch,
};
use lantern_round::{Invite, Offer, Refusal, Task, ToAgent, ToRelay};
use lantern_sending::{LinkState, Links, Notice, Now, Output, Transport};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::receipts::certify;

const START_MS: u64 = 2_000_000;
const STEP_MS: u64 = 20;
const PAGE_MS: u64 = 4000;
/// Before and after the offer time.
const INVITE_MS: u64 = 1500;
const CLOSE_MS: u64 = 250;

/// One queue that all her links share.
#[derive(Default)]
struct Uplink {
    /// `None` if it takes no time.
    kbit: Option<u64>,
    /// Offers to any other relay take no time.
    only_to: Option<RelayId>,
    /// Each offer, with its bytes that have yet to pass.
    queue: VecDeque<(RelayId, (Shard, Round), Columns, u64)>,
    /// What these relays are sent passes, and is never acknowledged.
    unacknowledged: BTreeMap<RelayId, u64>,
    /// What every relay says of itself.
    stretch: Stretch,
}

impl Transport for Uplink {
    fn is_linked(&self, _: RelayId) -> bool {
        true
    }

    fn state(&self, relay: RelayId) -> LinkState {
        let queued = self.queue.iter().filter(|it| it.0 == relay).map(|it| it.3);
        LinkState {
            round_trip_ms: 2 * STEP_MS,
            // A stamp or two are always on their way.
            queued_bytes: 100
                + queued
                    .chain(self.unacknowledged.get(&relay).copied())
                    .sum::<u64>() as usize,
            stretch: self.stretch,
        }
    }

    fn counts(&self) -> (usize, usize) {
        (1, 1)
    }
}

struct World {
    keys: Local,
    links: Links,
    uplink: Uplink,
    now_ms: u64,
    /// What a leader does to an offer before it publishes that.
    alter: fn(&mut Columns),
    /// The open rounds, with what has come for each.
    open: BTreeMap<(Shard, Round), Columns>,
    followed: BTreeMap<Shard, RelayId>,
    /// When each of her channels in each shard had a column published.
    published: BTreeMap<(Shard, u16), Vec<u64>>,
    /// The bytes of hers that the sender was told were published.
    reported: usize,
    saw_fakes: bool,
    /// The size of each offer at the whole pace.
    offered: Vec<usize>,
    /// Which replica leads every shard.
    leader: usize,
    /// New receipts do not reach her.
    is_deaf: bool,
    /// Her thread does not run.
    is_stopped: bool,
    receipts: BTreeMap<(Shard, PageNumber), CertifiedReceipt>,
    /// What a relay makes of a receipt that she has recalled.
    recall: fn(RelayId, CertifiedReceipt) -> Option<CertifiedReceipt>,
    checked: BTreeMap<Shard, Range<u64>>,
    rng: StdRng,
}

impl World {
    fn new(relays: u16, channels: u16) -> Self {
        Self::with(Settings::sized_for(relays, 600_000), relays, channels)
    }

    fn with(mut settings: Settings, relays: u16, channels: u16) -> Self {
        (settings.pace_for, settings.page_rounds) = (PaceFor::Light, Some(2));
        Self::at_any_pace(settings, relays, channels)
    }

    fn at_any_pace(settings: Settings, relays: u16, channels: u16) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let addresses = (0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2")));
        let keys = founding::local(settings, &Vec::from_iter(addresses), &[channels], &mut rng);
        let keys = keys.unwrap();
        let directories = Directories::new(keys.directory.clone()).unwrap();
        let key = keys.organizers[0].public_key();
        Self {
            links: Links::new(key, directories, None, now(START_MS)),
            uplink: Uplink::default(),
            now_ms: START_MS,
            alter: |_| {},
            open: BTreeMap::new(),
            followed: BTreeMap::new(),
            published: BTreeMap::new(),
            reported: 0,
            saw_fakes: false,
            offered: Vec::new(),
            leader: 0,
            is_deaf: false,
            is_stopped: false,
            receipts: BTreeMap::new(),
            recall: |_, it| Some(it),
            checked: BTreeMap::new(),
            keys,
            rng,
        }
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            for shard in self.keys.directory.settings.all_shards() {
                if let Some(round) = self.falls_due(shard, self.now_ms + INVITE_MS) {
                    self.invite(self.leader, (shard, round));
                }
                if let Some(round) = self.falls_due(shard, self.now_ms - CLOSE_MS) {
                    self.publish(shard, round);
                }
            }
            self.step();
        }
    }

    /// The shard's page whose offer time is in the step that begins then.
    fn falls_due(&self, shard: Shard, ms: u64) -> Option<Round> {
        let next = |ms| self.keys.directory.next_page_round(shard, ms);
        Some(next(ms)).filter(|it| *it != next(ms + STEP_MS))
    }

    fn hear(&mut self, relay: RelayId, frame: ToAgent) {
        (self.links).handle_frame(relay, frame, &self.uplink, now(self.now_ms));
    }

    fn invite(&mut self, replica: usize, (shard, round): (Shard, Round)) {
        let directory = &self.keys.directory;
        let task = Task {
            shard,
            round,
            directory: 1,
            lanes: directory.settings.pace,
        };
        let wait_ms = (directory.offer_time_ms(shard, round) - self.now_ms) as u16;
        self.open.insert((shard, round), Columns::default());
        self.hear(
            directory.replicas(shard)[replica],
            ToAgent::Invite(Invite { task, wait_ms }),
        );
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        if self.is_stopped {
            return;
        }
        let mut room = self.uplink.kbit.map_or(u64::MAX, |it| it * STEP_MS / 8);
        while let Some((relay, at, columns, bytes)) =
            self.uplink.queue.pop_front_if(|it| it.3 <= room)
        {
            room -= bytes;
            let ((shard, round), refusal) = (at, Refusal::Late);
            match self.open.get_mut(&at) {
                Some(offer) => *offer = columns,
                None => self.hear(
                    relay,
                    ToAgent::Refused {
                        shard,
                        round,
                        refusal,
                    },
                ),
            }
        }
        (self.uplink.queue.front_mut().into_iter()).for_each(|it| it.3 -= room);
        while (self.links).poll(&self.uplink, now(self.now_ms), &mut self.rng) {}
        while let Some(output) = self.links.next_output() {
            match output {
                Output::Frame(relay, ToRelay::Follow { shard, .. }) => {
                    _ = self.followed.insert(shard, relay)
                }
                Output::Offer(
                    relay,
                    ToRelay::Offer {
                        shard,
                        round,
                        offer: Offer::Channels(it),
                    },
                ) => {
                    let bytes = 100 + it.bytes.len() as u64;
                    (self.uplink.unacknowledged.entry(relay)).and_modify(|it| *it += bytes);
                    match self.uplink.only_to.is_some_and(|it| it != relay) {
                        true => (self.uplink.queue).push_front((relay, (shard, round), it, 0)),
                        false => (self.uplink.queue).push_back((relay, (shard, round), it, bytes)),
                    }
                }
                Output::Offer(
                    relay,
                    ToRelay::Offer {
                        shard,
                        round,
                        offer: Offer::Columns(it),
                    },
                ) => {
                    self.offered.push(it.len());
                    let (at, bytes) = ((shard, round), 100 + it.len() as u64);
                    (self.uplink.queue).push_back((relay, at, Columns::default(), bytes));
                }
                Output::Notice(Notice::Receipt(outcome)) => {
                    self.reported += outcome.published.0.concat().len();
                    self.saw_fakes |= outcome.has_fakes;
                    self.checked.insert(outcome.shard, outcome.checked);
                }
                Output::Frame(relay, ToRelay::Recall { shard, number }) => {
                    let receipt = self.receipts[&(shard, number)].clone();
                    if let Some(answer) = (self.recall)(relay, receipt) {
                        self.hear(relay, ToAgent::Recalled(answer));
                    }
                }
                _ => {}
            }
        }
    }

    fn publish(&mut self, shard: Shard, round: Round) {
        let mut columns = self.open.remove(&(shard, round)).unwrap_or_default();
        if !columns.places.is_empty() {
            (self.alter)(&mut columns);
        }
        for place in &columns.places {
            self.published
                .entry((shard, *place))
                .or_default()
                .push(self.now_ms);
        }
        let receipt = Receipt {
            shard,
            number: PageNumber(round.0 / 2),
            round,
            previous_round: Round(round.0 - 2),
            directory: 1,
            buckets: Vec::new(),
            key: None,
            seats: None,
            absent: None,
        };
        let hash = columns.hash(&self.keys.directory, shard, OrganizerId(0));
        let offers = Offers {
            root: hash,
            own: Some(Box::new(OwnOffer {
                hash,
                path: Vec::new(),
            })),
        };
        let certified = certify(&self.keys, (receipt, Some(offers)), 4);
        (self.receipts).insert((shard, certified.receipt.number), certified.clone());
        if let Some(&relay) = self.followed.get(&shard).filter(|_| !self.is_deaf) {
            self.hear(relay, ToAgent::Receipt(certified));
        }
    }

    /// She misses so many receipts, of pages that are so altered. In how many shards are all then checked?
    fn checked_after_gap(&mut self, pages: u64, alter: fn(&mut Columns)) -> usize {
        self.run(3 * PAGE_MS);
        let before = self.checked.clone();
        (self.is_deaf, self.alter) = (true, alter);
        self.run(pages * PAGE_MS);
        self.is_deaf = false;
        self.alter = |_| {};
        self.run(15 * PAGE_MS);
        let is_checked = |(shard, it): &(&Shard, &Range<u64>)| {
            it.start == before[shard].start && it.end > before[shard].end + pages + 10
        };
        self.checked.iter().filter(is_checked).count()
    }

    fn offers_resized(&self) -> u64 {
        self.links.traffic().offers_resized
    }

    /// The fewest and the most columns that any of her channels has published in the time to come.
    fn columns_in(&mut self, ms: u64) -> [usize; 2] {
        self.published.clear();
        self.run(ms);
        let settings = &self.keys.directory.settings;
        let channels = settings
            .all_shards()
            .flat_map(|it| (0..settings.pace).map(move |nth| (it, nth)));
        let counts = Vec::from_iter(channels.map(|it| self.published.get(&it).map_or(0, Vec::len)));
        [counts.iter().min(), counts.iter().max()].map(|it| *it.unwrap())
    }
}

fn now(ms: u64) -> Now {
    Now {
        unix_ms: ms,
        steady_ms: ms,
    }
}

#[test]
fn columns_count_only_if_the_pages_have_each_in_its_own_channel_and_bucket() {
    let alterations: [fn(&mut Columns); 4] = [
        |_| {},
        |it| it.places.swap(0, 1),
        |it| it.bytes = [&it.bytes[2 * 204..], &it.bytes[..2 * 204]].concat().into(),
        |it| *it = Columns::default(),
    ];
    let reported = alterations.map(|alter| {
        let mut world = World::new(6, 2);
        world.alter = alter;
        world.run(3 * PAGE_MS);
        (world.reported > 0, world.saw_fakes)
    });
    assert_eq!(reported.map(|it| it.0), [true, false, false, false]);
    assert_eq!(reported.map(|it| it.1), [false, true, true, false]);
}

#[test]
fn after_a_start_she_answers_the_first_invite() {
    let mut world = World::new(6, 2);
    world.run(INVITE_MS + CLOSE_MS + STEP_MS);
    assert_eq!(world.columns_in(PAGE_MS), [1, 1]);
}

#[test]
fn a_leader_that_takes_over_during_a_round_gets_its_offer() {
    for link_ends in [false, true] {
        let mut world = World::new(6, 1);
        let replicas = world.keys.directory.replicas(Shard(0)).to_vec();
        world.uplink.kbit = Some(0);
        for replica in if link_ends { [1, 0] } else { [0, 1] } {
            world.invite(replica, (Shard(0), Round(START_MS / 2000 + 1)));
        }
        if link_ends {
            world.links.handle_unlinked(replicas[0]);
        }
        (0..200).for_each(|_| world.step());
        assert!(world.uplink.queue.iter().map(|it| it.0).eq([replicas[1]]));
    }
}

#[test]
fn a_thin_link_is_shared_evenly_among_all_her_channels_and_mostly_used() {
    for (channels, kbit) in [(74, 1000), (3, 200), (1, 64)] {
        let mut world = World::new(48, channels);
        world.uplink.kbit = Some(kbit);
        world.run(60_000);
        let [fewest, most] = world.columns_in(120_000);
        let room = (kbit * 120_000 / 8 / 204 / 256 / u64::from(channels)) as usize;
        assert!(
            fewest >= room / 2 && most <= room + 1,
            "{fewest} to {most} of {room}"
        );
    }
}

#[test]
fn a_link_with_about_half_the_room_is_well_used_soon_after_her_start() {
    for (channels, kbit) in [(74, 3000), (74, 4000), (74, 5000), (3, 200)] {
        let mut world = World::new(48, channels);
        world.uplink.kbit = Some(kbit);
        world.run(20_000);
        world.reported = 0;
        let [fewest, _] = world.columns_in(40_000);
        let (used, room) = (world.reported as u64, kbit * 40_000 / 8);
        assert!(fewest > 0 && used > room / 2, "{used} of {room} bytes");
    }
}

/// While she is stopped, her links neither send nor read their acknowledgements.
#[test]
fn a_stall_of_her_own_costs_no_channels_and_all_are_published_in_the_second_page_after_it() {
    for (stop_ms, run_ms) in [(3000, 100), (1900, 40), (800, 100), (300, 20), (160, 20)] {
        let mut world = World::new(48, 4);
        world.run(2 * PAGE_MS);
        for _ in 0..45_000 / (stop_ms + run_ms) {
            for (is_stopped, ms) in [(true, stop_ms), (false, run_ms)] {
                world.is_stopped = is_stopped;
                world.run(ms);
            }
        }
        world.run(PAGE_MS);
        assert_eq!(world.columns_in(PAGE_MS), [1, 1]);
        assert_eq!(world.offers_resized(), 0, "stops of {stop_ms} ms");
    }
}

#[test]
fn relays_that_call_every_offer_late_take_no_channels() {
    let mut world = World::new(6, 4);
    for _ in 0..20 {
        world.run(PAGE_MS / 2);
        let (directory, refusal) = (world.keys.directory.clone(), Refusal::Late);
        for shard in directory.settings.all_shards() {
            let round = directory.next_page_round(shard, world.now_ms - PAGE_MS);
            let refused = ToAgent::Refused {
                shard,
                round,
                refusal,
            };
            world.hear(directory.replicas(shard)[0], refused);
        }
    }
    assert_eq!(world.offers_resized(), 0);
}

#[test]
fn a_few_that_acknowledge_nothing_thin_only_the_shards_that_they_lead() {
    for (relays, deaf) in [(6, 1), (48, 5)] {
        let mut world = World::new(relays, 4);
        let directory = world.keys.directory.clone();
        let leader = |shard| directory.replicas(shard)[0];
        world.uplink.unacknowledged = (0..deaf).map(|it| (leader(Shard(it)), 0)).collect();
        world.run(10 * PAGE_MS);
        world.columns_in(5 * PAGE_MS);
        let is_deaf = |shard| world.uplink.unacknowledged.contains_key(&leader(shard));
        for shard in directory.settings.all_shards().filter(|it| !is_deaf(*it)) {
            assert!((0..4).all(|it| world.published[&(shard, it)].len() == 5));
        }
    }
}

#[test]
fn a_slow_path_to_one_leader_thins_its_shard_and_does_not_starve_it() {
    let mut world = World::new(6, 8);
    let leader = world.keys.directory.replicas(Shard(0))[0];
    (world.uplink.kbit, world.uplink.only_to) = (Some(200), Some(leader));
    world.run(5 * PAGE_MS);
    let [fewest, most] = world.columns_in(10 * PAGE_MS);
    assert!(fewest >= 2 && most == 10, "{fewest} to {most}");
}

/// Her one offer in a page has passed before the next, so no queue ever builds up.
#[test]
fn with_one_shard_a_thin_link_is_found_though_the_leader_says_that_it_is_slow() {
    let mut settings = Settings::sized_for(6, 600_000);
    (settings.buckets, settings.shards) = (1, 1);
    let mut world = World::with(settings, 6, 625);
    (world.uplink.kbit, world.uplink.stretch) = (Some(380), Stretch::TWICE);
    world.run(4 * PAGE_MS);
    assert!(world.columns_in(4 * PAGE_MS)[0] > 0);
}

#[test]
fn all_channels_are_back_within_a_minute_once_a_thin_link_has_room() {
    let mut world = World::new(48, 24);
    world.uplink.kbit = Some(300);
    world.run(40_000);
    world.uplink.kbit = None;
    world.run(52_000);
    assert_eq!(world.columns_in(2 * PAGE_MS), [2, 2]);
}

#[test]
fn a_short_outage_is_not_taken_for_a_thin_link() {
    for (channels, outage_ms) in [(74, 3000), (1, 3000), (1, 30_000)] {
        let mut world = World::new(48, channels);
        world.run(9000);
        world.uplink.kbit = Some(0);
        world.run(outage_ms);
        world.uplink.kbit = Some(20_000);
        world.run(PAGE_MS);
        assert_eq!(world.columns_in(2 * PAGE_MS), [2, 2]);
    }
}

#[test]
fn missed_receipts_are_fetched_though_a_replica_withholds_them() {
    let mut world = World::new(6, 2);
    world.recall = |relay, it| (relay != RelayId(0)).then_some(it);
    let shards = usize::from(world.keys.directory.settings.shards);
    assert_eq!(world.checked_after_gap(20, |_| {}), shards);
}

#[test]
fn neither_a_page_with_fakes_nor_a_forged_receipt_counts_as_checked() {
    assert_eq!(
        World::new(6, 2).checked_after_gap(20, |it| it.places.swap(0, 1)),
        0
    );
    let mut world = World::new(6, 2);
    world.recall = |_, mut it| {
        it.receipt.previous_round.0 -= 1;
        Some(it)
    };
    assert_eq!(world.checked_after_gap(20, |_| {}), 0);
}

#[test]
fn a_leader_that_once_lost_her_offers_gets_them_again_when_it_takes_the_lead_back() {
    let mut world = World::new(6, 1);
    world.alter = |it| *it = Columns::default();
    world.run(5 * PAGE_MS);
    world.alter = |_| {};
    world.leader = 1;
    world.run(PAGE_MS);
    assert_eq!(world.columns_in(3 * PAGE_MS), [3, 3]);
    world.leader = 0;
    assert_eq!(world.columns_in(3 * PAGE_MS), [3, 3]);
}

/// A run that spans pages which are never checked is never saved.
#[test]
fn pages_are_checked_after_an_outage_of_any_length() {
    let checked = World::new(6, 1).checked_after_gap(140, |_| {});
    assert!(checked > 0);
}

fn published_on(kbit: u64) -> usize {
    let mut world = World::new(6, 1);
    world.uplink.kbit = Some(kbit);
    world.run(600_000);
    world.reported
}

#[test]
fn a_link_that_is_too_thin_for_her_smallest_offer_still_publishes_something() {
    assert!(published_on(100) > 0);
    assert!(published_on(50) > 0);
}

#[test]
#[should_panic(expected = "open bug: very-thin-link")]
fn so_does_one_on_which_that_offer_outlasts_a_round() {
    assert!(published_on(30) > 0, "open bug: very-thin-link");
}

#[test]
fn at_the_whole_pace_a_thin_link_gets_the_lanes_that_it_carries_and_then_all_again() {
    // She has a turn in every round, or in one of eight.
    for cycle in [1, 8] {
        let mut settings = Settings::sized_for(6, 600_000);
        (settings.pace_for, settings.page_rounds, settings.pace) = (PaceFor::Whole, None, 8);
        let mut world = World::at_any_pace(settings, 6, 8);
        let sizes = |world: &mut World, turns: u64| {
            world.offered.clear();
            for _ in 0..turns * cycle * 2000 / STEP_MS {
                for shard in world.keys.directory.settings.all_shards() {
                    let round = world.falls_due(shard, world.now_ms + INVITE_MS);
                    if let Some(round) = round.filter(|it| it.0.is_multiple_of(cycle)) {
                        world.invite(0, (shard, round));
                    }
                }
                world.step();
            }
            std::mem::take(&mut world.offered)
        };
        let mut carried = |kbit| {
            world.uplink.kbit = kbit;
            sizes(&mut world, 40);
            sizes(&mut world, 20).iter().sum::<usize>() / 20
        };
        let whole = carried(None);
        // Half of what a turn's offers take in one round.
        let thin = carried(Some(whole as u64 * 8 / 2000 / 2));
        assert!(
            (whole / 5..=whole * 3 / 4).contains(&thin),
            "{thin} of {whole} in {cycle}"
        );
        assert_eq!(carried(None), whole, "in {cycle}");
    }
}
