use std::collections::HashMap;

use bytes::Bytes;
use lantern_protocol::Settings;
use lantern_protocol::feed::Signal;
use lantern_protocol::page::CONTEXT_BYTES;

use super::*;
use crate::{Allowance, Outlook, Recent};

const BUCKET: Bucket = Bucket(0);
const SECOND: u64 = 1_000_000;

#[derive(Debug, PartialEq)]
enum Frame {
    Signal(Signal),
    Whole(u64),
    Chained(u64),
    End,
}

struct Memory(Recent, bool);

/// A relay with one bucket and the default pace.
struct Relay {
    dispatcher: Dispatcher<u64>,
    memory: Memory,
    settings: Settings,
    uplink_kbit: u64,
    surplus: f64,
    now_us: u64,
    frames: HashMap<StreamId, Vec<(u64, Frame)>>,
    granted_at_us: HashMap<u64, u64>,
}

impl Waiter for u64 {
    fn is_gone(&self) -> bool {
        false
    }
}

impl Pages for Memory {
    fn held(&self, _: Bucket) -> Range<u64> {
        self.0.held()
    }

    fn page(&self, _: Bucket, number: u64) -> Option<Bytes> {
        self.0.get(number).cloned()
    }

    fn is_current(&self, _: Bucket) -> bool {
        self.1
    }
}

impl Relay {
    /// This many phones take 83% of its link, as in the city, and it has published pages up to 200.
    fn new(phones: u64) -> Self {
        let settings = Settings::sized_for(48, 600_000);
        let uplink_kbit =
            (phones as f64 * egress::stream_bytes_per_s(&settings) / 125.0 / 0.827) as u64;
        let conditions = Conditions {
            settings: &settings,
            uplink_kbit: Some(uplink_kbit),
            outlook: Outlook::default(),
        };
        let mut relay = Self {
            dispatcher: Dispatcher::new(&conditions, 0),
            memory: Memory(Recent::default(), true),
            settings,
            uplink_kbit,
            surplus: 0.0,
            now_us: 0,
            frames: HashMap::new(),
            granted_at_us: HashMap::new(),
        };
        (0..199).for_each(|_| relay.store());
        relay.publish();
        relay
    }

    fn page_bytes(&self) -> usize {
        lantern_protocol::CertifiedPage::wire_bytes(&self.settings, self.settings.pace)
    }

    fn store(&mut self) {
        let number = self.memory.0.held().end;
        let mut page = vec![0; self.page_bytes() - 8];
        page.extend(number.to_be_bytes());
        self.memory.0.insert(number, page.into());
    }

    fn publish(&mut self) {
        self.store();
        (self.dispatcher).handle_page(BUCKET, &self.memory, self.now_us);
    }

    fn feed(&mut self, network: u32, from: u64, newest: u64, back: Range<u64>) -> StreamId {
        let from = Some(from);
        let (place, request) = (
            (BUCKET, Network(network)),
            Request {
                from,
                newest,
                back,
                dozes: false,
            },
        );
        (self.dispatcher).handle_feed(place, (&request, 0), &self.memory, self.now_us)
    }

    fn run(&mut self, time_us: u64) {
        for _ in 0..time_us / 2000 {
            while let Some(output) = self.dispatcher.poll(&self.memory, self.now_us) {
                self.note(output);
            }
            self.now_us += 2000;
            let conditions = Conditions {
                settings: &self.settings,
                uplink_kbit: Some(self.uplink_kbit),
                outlook: Outlook {
                    surplus: self.surplus,
                    ..Outlook::default()
                },
            };
            if self.now_us.is_multiple_of(100_000) {
                (self.dispatcher).handle_time(&conditions, &self.memory, self.now_us);
            }
        }
    }

    fn run_rounds(&mut self, rounds: u64) {
        for _ in 0..rounds {
            self.publish();
            self.run(2 * SECOND);
        }
    }

    fn note(&mut self, output: Output<u64>) {
        let (id, mut frames) = match &output {
            Output::Grant(waiter) => {
                self.granted_at_us.insert(*waiter, self.now_us);
                return;
            }
            Output::End(id) => (*id, vec![Frame::End]),
            Output::Write(id, ..) => (*id, Vec::new()),
        };
        if let Output::Write(_, signals, page) = output {
            let mut rest = &signals[..];
            while let Some(first) = rest.first() {
                let signal = rest.split_off(..Signal::framed_bytes(*first).unwrap());
                frames.push(Frame::Signal(Signal::decode(signal.unwrap()).unwrap()));
            }
            let number = page.last_chunk().copied().map(u64::from_be_bytes);
            frames.extend(number.map(match self.page_bytes() - page.len() {
                CONTEXT_BYTES => Frame::Chained,
                _ => Frame::Whole,
            }));
        }
        let timed = frames.into_iter().map(|frame| (self.now_us, frame));
        self.frames.entry(id).or_default().extend(timed);
    }

    fn take(&mut self, id: StreamId) -> Vec<Frame> {
        let frames = self.frames.remove(&id).into_iter().flatten();
        frames.map(|(_, frame)| frame).collect()
    }

    /// The longest that any page from 200 on took to reach one of these, if all came.
    fn longest_wait_us(&self, ids: &[StreamId]) -> Option<u64> {
        self.longest_wait_from_us(200, ids)
    }

    fn longest_wait_from_us(&self, first: u64, ids: &[StreamId]) -> Option<u64> {
        let wait = |id, page: u64| {
            let is_it = |it: &&(u64, Frame)| matches!(it.1, Frame::Whole(n) | Frame::Chained(n) if n == page);
            Some(self.frames[id].iter().find(is_it)?.0 - (page - 200) * 2 * SECOND)
        };
        let pages = first..self.memory.0.held().end;
        let waits = ids
            .iter()
            .flat_map(|id| pages.clone().map(move |page| wait(id, page)));
        waits.collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

fn start(first: u64, next: u64) -> Frame {
    Frame::Signal(Signal::Start { first, next })
}

#[test]
fn a_feed_gives_the_newest_pages_and_then_its_backlog_newest_first() {
    use Frame::{Chained, Whole};
    let mut relay = Relay::new(1000);
    let phone = relay.feed(0, 195, 2, 0..42);
    relay.run(SECOND);
    relay.publish();
    relay.run(SECOND);
    let (live, backlog): (Vec<_>, Vec<_>) =
        (relay.take(phone).into_iter()).partition(|it| !matches!(it, Whole(..198)));
    assert_eq!(
        live,
        [start(40, 200), Whole(198), Chained(199), Chained(200)]
    );
    assert_eq!(backlog, [197, 196, 195, 41, 40].map(Whole));
}

#[test]
fn a_feed_gets_a_tick_for_each_missing_page_unless_the_relay_has_lost_touch() {
    let mut relay = Relay::new(1000);
    let phone = relay.feed(0, 200, 1, 0..0);
    relay.run(5 * SECOND);
    relay.memory.1 = false;
    relay.run(5 * SECOND);
    let tick = || Frame::Signal(Signal::Tick { next: 200 });
    let expected = [
        (0, start(40, 200)),
        (2_300_000, tick()),
        (4_300_000, tick()),
    ];
    assert_eq!(relay.frames[&phone], expected);
}

#[test]
fn phones_that_return_delay_no_others_and_read_their_lead_in_in_time_and_the_rest_at_the_floor() {
    let mut relay = Relay::new(300);
    let mut phones = Vec::from_iter((0..200).map(|it| relay.feed(it, 200, 1, 0..0)));
    phones.extend((200..300).map(|it| relay.feed(it, 170, 1, 0..0)));
    // A page for every phone takes 83% of a round, so 3,000 more take 49 rounds.
    relay.run_rounds(48);
    assert!(relay.dispatcher.counts().owed_bytes > 0);
    relay.run_rounds(3);
    assert_eq!(relay.dispatcher.counts().owed_bytes, 0);
    let (stayed, returned) = phones.split_at(200);
    assert!(relay.longest_wait_us(stayed).unwrap() < 2_400_000);
    // Four rounds and four pages of lead-in are 8.96 s of the link, and the fourth round begins at 6 s.
    assert!(relay.longest_wait_us(returned).unwrap() < 3 * SECOND);
    assert!(relay.longest_wait_from_us(205, returned).unwrap() < 2_400_000);
    // Page 199 came as they dialled, and an alert in it may begin in page 196.
    let has_lead_in = |id: &StreamId| {
        let in_time = |it: &(u64, Frame)| it.0 < 9 * SECOND && it.1 == Frame::Whole(196);
        relay.frames[id].iter().any(in_time)
    };
    assert!(returned.iter().all(has_lead_in));
    assert_eq!(relay.dispatcher.load().carried_percent(), 100);
}

#[test]
fn one_client_with_hundreds_of_feeds_and_pulls_slows_neither_others_nor_the_pace() {
    let mut relay = Relay::new(300);
    (0..600).for_each(|_| _ = relay.feed(0, 40, 5, 0..0));
    for waiter in 0..600 {
        let (greedy, answer) = (&mut Allowance::new(Network(0)), (Class::Newest, 20_000));
        relay.dispatcher.handle_answer(greedy, answer, waiter, 0);
    }
    let phones = Vec::from_iter((1..=300).map(|it| relay.feed(it, 200, 1, 0..0)));
    relay.run_rounds(20);
    assert!(relay.longest_wait_us(&phones).unwrap() < 2 * SECOND);
    assert_eq!(relay.dispatcher.load().carried_percent(), 100);
}

/// Its own wait would be the median, since it outweighs the few others.
#[test]
fn one_client_that_fills_the_link_of_a_quiet_relay_does_not_lower_the_pace() {
    let mut relay = Relay::new(300);
    (0..900).for_each(|_| _ = relay.feed(0, 200, 1, 0..0));
    let phones = Vec::from_iter((1..=5).map(|it| relay.feed(it, 200, 1, 0..0)));
    for _ in 0..10 {
        relay.run_rounds(1);
        assert_eq!(relay.dispatcher.load().carried_percent(), 100);
    }
    assert!(relay.longest_wait_us(&phones).unwrap() < SECOND);
}

#[test]
fn the_time_that_a_phone_does_not_read_is_not_the_relays_lag() {
    let mut relay = Relay::new(1000);
    let slow = relay.feed(0, 200, 1, 0..0);
    relay.run(SECOND);
    relay.dispatcher.handle_blocked(slow);
    relay.run_rounds(4);
    (relay.dispatcher).handle_writable(slow, &relay.memory, relay.now_us);
    relay.run(SECOND);
    assert!(relay.take(slow).contains(&Frame::Chained(203)));
    assert!(relay.dispatcher.load().lag_ms < 100);
}

#[test]
fn an_idle_link_saves_up_no_burst() {
    let mut relay = Relay::new(1000);
    let phones = Vec::from_iter((0..1000).map(|it| relay.feed(it, 200, 1, 0..0)));
    relay.memory.1 = false;
    relay.run(60 * SECOND);
    relay.frames.clear();
    relay.publish();
    relay.run(2000);
    assert!((10..15).contains(&relay.frames.len()));
    relay.run(2 * SECOND);
    let last_us = phones.iter().map(|id| relay.frames[id][0].0).max();
    assert_eq!((last_us.unwrap() - 60 * SECOND) / 100_000, 16);
}

/// The longest wait of the first large network's phones, and the pages of backlog that a hundred
/// others get in 20 rounds, on a link for 300.
fn beside_large_networks(sizes: &[u32]) -> (Option<u64>, u64) {
    let mut relay = Relay::new(300);
    let networks = (100..)
        .zip(sizes)
        .flat_map(|(it, size)| (0..*size).map(move |_| it));
    let phones = Vec::from_iter(networks.map(|it| relay.feed(it, 200, 1, 0..0)));
    (0..100).for_each(|it| _ = relay.feed(it, 100, 1, 0..0));
    relay.run_rounds(20);
    let pages = relay.dispatcher.counts().backlog_bytes / relay.page_bytes() as u64;
    (relay.longest_wait_us(&phones[..sizes[0] as usize]), pages)
}

#[test]
fn a_network_that_overfills_the_link_leaves_half_of_the_spare_room_to_backlog() {
    let (alone, beside) = (
        beside_large_networks(&[0]).1,
        beside_large_networks(&[600]).1,
    );
    assert!(100 * beside > 40 * alone, "{beside} of {alone}");
}

#[test]
fn large_networks_stay_ahead_of_backlog_if_they_fit_or_are_six() {
    for sizes in [&[200][..], &[70, 70, 60]] {
        assert!(beside_large_networks(sizes).0.unwrap() < 3 * SECOND);
    }
    // These overfill the link, so backlog has only its thirty-second of 360 pages a round.
    assert!(beside_large_networks(&[60, 55, 50, 50, 45, 40]).1 < 20 * 360 / 28);
}

/// Packets that are sent again need room that the relay does not count.
#[test]
fn a_client_that_pulls_without_a_pause_leaves_the_link_some_idle_time() {
    let mut relay = Relay::new(300);
    (0..300).for_each(|it| _ = relay.feed(it, 200, 1, 0..0));
    for waiter in 0..2000 {
        let (greedy, answer) = (&mut Allowance::new(Network(999)), (Class::Old, 20_000));
        relay.dispatcher.handle_answer(greedy, answer, waiter, 0);
    }
    relay.run_rounds(20);
    let link_bytes = 40 * 125 * relay.uplink_kbit;
    let used_percent = 100 * relay.dispatcher.counts().wire_bytes / link_bytes;
    assert!((90..95).contains(&used_percent), "{used_percent}");
}

/// The longest wait for a new page when a third of the phones return, so long after the last.
fn wait_when_a_third_returns_us(after_us: u64) -> u64 {
    let mut relay = Relay::new(300);
    relay.run(after_us);
    let mut phones = Vec::from_iter((0..200).map(|it| relay.feed(it, 200, 1, 0..0)));
    phones.extend((200..300).map(|it| relay.feed(it, 170, 1, 0..0)));
    relay.run_rounds(20);
    relay.longest_wait_us(&phones).unwrap() - after_us
}

#[test]
fn phones_that_return_between_pages_leave_each_new_page_within_its_round() {
    assert!(wait_when_a_third_returns_us(2 * SECOND) < 2_400_000);
}

/// No order of sending can keep both this and the 10 s. journal/bugs/lead-ins-lag.md counts the bytes.
#[test]
#[should_panic(expected = "open bug: lead-ins-lag")]
fn phones_that_return_with_a_page_leave_each_new_page_within_its_round() {
    assert!(
        wait_when_a_third_returns_us(0) < 2_400_000,
        "open bug: lead-ins-lag"
    );
}

/// Spare room alone would take 20 s.
#[test]
fn a_few_phones_have_their_whole_backlog_within_10_s_on_a_nearly_full_link() {
    let mut relay = Relay::new(300);
    let stayed = Vec::from_iter((0..344).map(|it| relay.feed(it, 200, 1, 0..0)));
    let woken = Vec::from_iter((400..403).map(|it| relay.feed(it, 170, 1, 0..0)));
    relay.run_rounds(10);
    for id in woken {
        let in_time = |it: &(u64, Frame)| it.0 < 9 * SECOND && it.1 == Frame::Whole(170);
        assert!(relay.frames[&id].iter().any(in_time));
    }
    assert!(relay.longest_wait_us(&stayed).unwrap() < 2_400_000);
}

#[test]
fn a_client_that_redials_is_greedy_and_a_carrier_whose_phones_return_is_not() {
    let mut relay = Relay::new(300);
    let stayed = Vec::from_iter((0..200).map(|it| relay.feed(it, 200, 1, 0..0)));
    (0..100).for_each(|_| _ = relay.feed(998, 170, 1, 0..0));
    for second in 0..40 {
        if second % 2 == 0 {
            relay.publish();
        }
        let feeds = Vec::from_iter((0..30).map(|_| relay.feed(999, 100, 5, 0..0)));
        relay.run(SECOND);
        (feeds.into_iter()).for_each(|id| relay.dispatcher.handle_closed(id));
        let greedy = &relay.dispatcher.queue.greedy;
        assert!(second < 5 || greedy.contains(&Network(999)), "{second}");
        assert!(second < 5 || !greedy.contains(&Network(998)), "{second}");
    }
    assert!(relay.longest_wait_us(&stayed).unwrap() < 4 * SECOND);
    assert!(relay.longest_wait_from_us(210, &stayed).unwrap() < 2 * SECOND);
    assert_eq!(relay.dispatcher.load().carried_percent(), 100);
}

/// A tenth of 300 phones doze, each waking once in 30 rounds.
#[test]
fn a_client_that_takes_just_the_spare_room_delays_no_dozing_phone() {
    let mut relay = Relay::new(300);
    (0..270).for_each(|it| _ = relay.feed(it, 200, 1, 0..0));
    let mut awake = VecDeque::new();
    for round in 0..90 {
        if round == 30 {
            (0..80).for_each(|_| _ = relay.feed(999, 230, 1, 0..0));
        }
        let oldest = 170 + round;
        awake.push_back((relay.feed(300 + round as u32 % 30, oldest, 1, 0..0), oldest));
        relay.run_rounds(1);
        if let Some((id, oldest)) = awake.pop_front_if(|_| round >= 4) {
            assert!(relay.take(id).contains(&Frame::Whole(oldest)), "{round}");
            relay.dispatcher.handle_closed(id);
        }
    }
    assert_eq!(relay.dispatcher.load().carried_percent(), 100);
}

#[test]
fn too_many_phones_lower_what_is_carried_and_some_are_asked_to_move_but_still_served() {
    let mut relay = Relay::new(100);
    let phones = Vec::from_iter((0..150).map(|it| relay.feed(it, 200, 1, 0..0)));
    relay.surplus = 0.1;
    relay.run_rounds(2);
    assert!((50..80).contains(&relay.dispatcher.load().carried_percent()));
    relay.surplus = 0.0;
    relay.run(4 * SECOND);
    let is_asked = |id: &&StreamId| {
        relay.frames[*id]
            .iter()
            .any(|it| it.1 == Frame::Signal(Signal::Move))
    };
    assert_eq!(phones.iter().filter(is_asked).count(), 12);
    assert!(relay.longest_wait_us(&phones).is_some());
}

#[test]
fn pages_wait_for_the_mesh_but_not_for_a_flood_of_it() {
    for (mesh_bytes, least_us, most_us) in [(300, 80_000, 100_000), (300_000, 800_000, SECOND)] {
        let mut relay = Relay::new(1000);
        relay.uplink_kbit = 24_000;
        relay.run(SECOND);
        (0..1000).for_each(|_| relay.dispatcher.handle_mesh(mesh_bytes, SECOND));
        let allowance = &mut Allowance::new(Network(0));
        assert_eq!(
            (relay.dispatcher).handle_answer(allowance, (Class::Newest, 9), 7, SECOND),
            None
        );
        relay.run(2 * SECOND);
        assert!((least_us..most_us).contains(&(relay.granted_at_us[&7] - SECOND)));
    }
}

#[test]
fn a_blocked_stream_costs_the_link_nothing_and_ends_when_its_page_leaves_memory() {
    let mut relay = Relay::new(1000);
    let [slow, stuck] = [0, 1].map(|it| relay.feed(it, 200, 1, 0..0));
    relay.run(SECOND);
    relay.dispatcher.handle_blocked(slow);
    relay.dispatcher.handle_blocked(stuck);
    relay.run_rounds(2);
    relay
        .dispatcher
        .handle_writable(slow, &relay.memory, relay.now_us);
    relay.run(100_000);
    assert_eq!(
        relay.take(slow)[1..],
        [Frame::Whole(200), Frame::Chained(201)]
    );
    relay.run_rounds(feed::RECENT_PAGES);
    assert_eq!(relay.take(stuck)[1..], [Frame::End]);
}

/// How long an answer waits when it is asked for so long after a third of the phones have returned.
fn answer_in_a_crowd_us(answer: (Class, usize), rounds: u64) -> u64 {
    let mut relay = Relay::new(300);
    (0..200).for_each(|it| _ = relay.feed(it, 200, 1, 0..0));
    (200..300).for_each(|it| _ = relay.feed(it, 170, 1, 0..0));
    relay.run_rounds(rounds);
    relay.publish();
    let (allowance, asked_us) = (&mut Allowance::new(Network(999)), relay.now_us);
    let at_once = (relay.dispatcher).handle_answer(allowance, answer, 7, asked_us);
    assert_eq!(at_once, None);
    relay.run(2 * SECOND);
    relay.run_rounds(30);
    relay.granted_at_us[&7] - asked_us
}

#[test]
fn backlog_that_a_phone_pulls_is_level_with_that_of_feeds() {
    let wait_us = answer_in_a_crowd_us((Class::of_age(20), 4500), 6);
    assert!(wait_us < 10 * SECOND, "{wait_us}");
}
