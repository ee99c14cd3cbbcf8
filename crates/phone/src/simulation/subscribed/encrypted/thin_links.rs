//! Links on which a question takes seconds: one that a crowd shares, and a phone's own.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use super::*;
use crate::keeper::State;
use crate::report::Report;
use crate::simulation::at;
use crate::simulation::pieces::run_stored;
use crate::simulation::storage::stored_phone;
use crate::simulation::uplink::Uplink;

const PHONES: u64 = 60;
/// A question of this world, and a handshake.
const ENTRY_BYTES: u64 = 24_000;
const STEP_MS: u64 = 100;
const CUT_MS: Range<u64> = BEGINS_MS + 20_000..BEGINS_MS + 35_000;

struct Outcome {
    /// Those that lacked a page which was over 10 s old, at some time after the grace.
    late: usize,
    /// By each phone on average, since the link became thin.
    sent_bytes: u64,
}

/// From `thin_ms` on, the link carries an entry of every phone in `entries_ms`. Phones are opened `apart_ms` apart.
fn share_a_link(
    (thin_ms, entries_ms): (u64, u64),
    apart_ms: u64,
    cut_ms: Range<u64>,
    grace_ends_ms: u64,
    loss_seed: u64,
) -> Outcome {
    read_encrypted();
    let mut world = following(1);
    while world.now_ms() < grace_ends_ms + PROMISED_MS {
        world.publish(1);
    }
    let mut trial = Trial::new(&world, 0);
    trial.link.uplink = Some(Uplink::new(100_000_000, 500).with_loss_seed(loss_seed));
    let wires = Rc::new(RefCell::new(trial.wires(&world, world.now_ms())));
    let (mut phones, mut late) = (Vec::new(), BTreeSet::new());
    for now_ms in (BEGINS_MS..world.now_ms()).step_by(STEP_MS as usize) {
        wires.borrow_mut().now_ms = now_ms;
        if let Some(uplink) =
            (wires.borrow_mut().link.uplink.as_mut()).filter(|_| now_ms == thin_ms)
        {
            uplink.bytes_per_s = PHONES * ENTRY_BYTES * 1000 / entries_ms;
            (uplink.cut_ms, uplink.sent_bytes) = (cut_ms.clone(), Default::default());
        }
        let opened = (0..PHONES).filter(|it| BEGINS_MS + it * apart_ms <= now_ms);
        phones.extend(opened.skip(phones.len()).map(|seed| {
            let mut trial = Trial::with_trusted_clock(&world, seed);
            let start = trial.state.begin_run(trial.reads, at(now_ms));
            (trial.reader(start, &wires, now_ms), 0)
        }));
        let due = (world.pages).partition_point(|it| it.saved_ms + PROMISED_MS <= now_ms);
        for (phone, (reader, next)) in phones.iter_mut().enumerate() {
            wires.borrow_mut().phone = phone;
            for report in reader.step(now_ms).0 {
                if let Report::Pages(pages) = report {
                    *next += pages.len();
                }
            }
            late.extend((now_ms >= grace_ends_ms && *next < due).then_some(phone));
        }
    }
    let uplink = &wires.borrow().link.uplink;
    Outcome {
        late: late.len(),
        sent_bytes: uplink
            .iter()
            .flat_map(|it| it.sent_bytes.values())
            .sum::<u64>()
            / PHONES,
    }
}

impl Outcome {
    #[track_caller]
    fn assert_in_time(&self, why: &str) {
        let Self { late, sent_bytes } = self;
        assert!(
            *late == 0,
            "{why}: {late} are late, after {sent_bytes} bytes each"
        );
    }
}

/// The link needs 84 s for all of them, and they get twice that.
fn open_phones(apart_ms: u64, loss_seed: u64) -> Outcome {
    let grace_ends_ms = BEGINS_MS + 160_000;
    share_a_link(
        (BEGINS_MS, 84_000),
        apart_ms,
        0..0,
        grace_ends_ms,
        loss_seed,
    )
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn phones_that_are_opened_in_turn_get_through_a_shared_link_with_little_waste() {
    let outcome = open_phones(140_000 / PHONES, 0);
    outcome.assert_in_time("in turn");
    assert!(outcome.sent_bytes < 2 * ENTRY_BYTES);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_do_phones_that_are_opened_together() {
    open_phones(0, 0).assert_in_time("together");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: last-phones-on-a-full-link")]
fn the_last_of_them_are_in_time_whichever_packets_are_lost() {
    for loss_seed in 1..=28 {
        open_phones(0, loss_seed).assert_in_time("open bug: last-phones-on-a-full-link");
    }
}

/// All are served before the link becomes thin. It needs 30 s for a new handshake of each, and they get twice that.
fn cut_the_link(cut_ms: Range<u64>) -> Outcome {
    share_a_link((CUT_MS.start, 168_000), 0, cut_ms, CUT_MS.end + 60_000, 0)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn phones_that_are_served_need_little_of_a_shared_link() {
    let outcome = cut_the_link(0..0);
    outcome.assert_in_time("with no cut");
    assert!(outcome.sent_bytes < 1000);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn they_are_in_time_again_a_minute_after_it_was_cut() {
    cut_the_link(CUT_MS).assert_in_time("after a cut");
}

/// With a queue of half a second.
fn behind_link(world: &World, bytes_per_s: u64) -> Trial {
    let mut trial = Trial::with_trusted_clock(world, 0);
    trial.link.uplink = Some(Uplink::new(bytes_per_s, 500));
    trial.link.bytes_per_s = Some(bytes_per_s);
    trial
}

/// Whether a run that stops at its first verdict shows her alert. She follows five organizers.
fn one_run_shows_the_alert(bytes_per_s: u64) -> bool {
    read_encrypted();
    let mut world = with_pages(5, 10);
    let from_ms = world.now_ms();
    world.publish(30);
    let mut trial = behind_link(&world, bytes_per_s);
    trial.run(&world, from_ms..world.now_ms(), 0);
    let shown_ms = trial.shown().first().map_or(u64::MAX, |it| it.0);
    shown_ms <= trial.verdicts[0].0
}

#[test]
fn a_one_off_run_gets_its_alert_though_its_question_takes_ten_seconds() {
    assert!(one_run_shows_the_alert(100_000));
    assert!(one_run_shows_the_alert(8000));
}

/// For the pages that are saved once she is back. A question takes 5 s, as a city's does on 64 kbit/s.
fn longest_wait_after_missing_ms(pages: usize) -> u64 {
    read_encrypted();
    let mut world = with_pages(1, pages);
    let back_ms = world.now_ms();
    world.publish(45);
    let mut trial = behind_link(&world, 4000);
    trial.run(&world, back_ms..world.now_ms() + 60_000, 0);
    trial.longest_wait_ms(&world, back_ms + 1..u64::MAX)
}

#[test]
fn new_pages_do_not_wait_behind_a_backlog_on_a_thin_link() {
    assert!(longest_wait_after_missing_ms(10) <= PROMISED_MS);
    let wait_ms = longest_wait_after_missing_ms(700);
    assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms");
}

#[test]
fn her_question_goes_once_over_a_link_that_it_fills() {
    read_encrypted();
    for (organizers, bytes_per_s) in [(1, 1000), (1, 4000), (3, 8000), (5, 16_000)] {
        let world = with_pages(organizers, 30);
        let mut trial = behind_link(&world, bytes_per_s);
        // Her partner has called for it too, if that was her probe.
        let [front, _] = first_pair(&world, 0);
        trial.suffer(front, Fault::Dead, BEGINS_MS + 80_000..u64::MAX);
        trial.link.bytes_per_s = None;
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let asks = trial.asks();
        assert_eq!(asks.iter().filter(|it| it.has_bytes).count(), 1, "{asks:?}");
    }
}

/// Her first front swallows her upload, and so many of the replicas that she tries next are silent.
fn first_page_beside_a_liar_ms(seed: u64, ticks: bool, silent: usize, path: fn(&mut Trial)) -> u64 {
    read_encrypted();
    let world = with_pages(1, 10);
    let mut faults = Vec::new();
    loop {
        let mut trial = Trial::with_trusted_clock(&world, seed);
        path(&mut trial);
        let mut honest = Trial::with_trusted_clock(&world, seed);
        honest.run(&world, BEGINS_MS..BEGINS_MS + 3000, 0);
        let liar = honest.link.dials[0].1;
        trial.link.swallowers.insert(liar, ticks);
        (faults.iter()).for_each(|it| trial.suffer(*it, Fault::Paused, 0..u64::MAX));
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        if faults.len() == silent {
            return trial.read_ms.values().min().unwrap() - BEGINS_MS;
        }
        let mut dialled = trial.link.dials.iter().map(|it| it.1);
        faults.extend(dialled.find(|it| *it != liar && !faults.contains(it)));
    }
}

#[test]
fn a_front_that_swallows_her_upload_cannot_hold_her_even_beside_two_silent_replicas() {
    for (seed, ticks) in seeds(4).flat_map(|it| [(it, false), (it, true)]) {
        for silent in [0, 2] {
            let wait_ms = first_page_beside_a_liar_ms(seed, ticks, silent, |_| {});
            assert!(wait_ms <= PROMISED_MS, "{seed} {ticks} {silent}: {wait_ms}");
        }
    }
}

#[test]
fn nor_can_it_behind_a_slow_proxy() {
    // An honest front takes 6 s there.
    let proxy = |it: &mut Trial| (it.link.proxy_ms, it.link.detour_ms) = (Some(2000), 500);
    for (seed, ticks) in seeds(4).flat_map(|it| [(it, false), (it, true)]) {
        let wait_ms = first_page_beside_a_liar_ms(seed, ticks, 0, proxy);
        assert!(wait_ms <= 6000 + PROMISED_MS, "{seed} {ticks}: {wait_ms}");
    }
}

#[test]
fn a_phone_that_is_not_served_sends_little_beside_her_question() {
    /// What a city's question and its handshake leave of 60 kB.
    const SPARE_BYTES: u64 = 19_000;
    read_encrypted();
    let world = with_pages(1, 20);
    let hung =
        |it: &mut Trial| (0..6).for_each(|id| it.suffer(RelayId(id), Fault::Frozen, 0..u64::MAX));
    let starved = |it: &mut Trial| it.link.uplink = Some(Uplink::new(300, 6000));
    let troubles: [fn(&mut Trial); 2] = [hung, starved];
    for (seed, trouble) in seeds(4).flat_map(|seed| troubles.map(|it| (seed, it))) {
        let mut trial = Trial::with_trusted_clock(&world, seed);
        trouble(&mut trial);
        trial.run(&world, BEGINS_MS..BEGINS_MS + 60_000, 0);
        assert!(trial.read_ms.is_empty());
        let sent_bytes = trial.link.sent_bytes;
        assert!(
            sent_bytes <= ENTRY_BYTES + SPARE_BYTES,
            "{seed}: {sent_bytes}"
        );
    }
}

#[test]
fn her_alerts_come_in_time_while_she_uploads_a_new_question_after_a_join() {
    read_encrypted();
    let mut world = following(4);
    let (folder, joins_ms) = (stored_phone(&world), BEGINS_MS + 40_000);
    let mut trial = behind_link(&world, 5000);
    let pair = world.pair_with(OrganizerId(4));
    let join = move |it: &mut State| it.member.add_contact(OrganizerId(4), pair);
    trial.acts.push((joins_ms, Box::new(join)));
    while world.now_ms() < joins_ms + 40_000 {
        world.send(ORDINARY);
        world.publish(1);
    }
    run_stored(
        &mut trial,
        &world,
        folder.path(),
        BEGINS_MS..world.now_ms() + PROMISED_MS,
    );
    assert_eq!(trial.asks().last().unwrap().slots, 8);
    assert_eq!(trial.shown().len(), world.sent.len());
    assert!(trial.longest_wait_ms(&world, joins_ms..u64::MAX) <= PROMISED_MS);
}

#[test]
fn two_fronts_that_fall_silent_during_her_upload_do_not_make_her_late() {
    read_encrypted();
    let world = with_pages(1, 10);
    for (seed, ticks) in seeds(4).flat_map(|it| [(it, false), (it, true)]) {
        let mut swallowers = HashMap::new();
        while swallowers.len() <= 2 {
            let mut trial = Trial::with_trusted_clock(&world, seed);
            trial.link.swallowers = swallowers.clone();
            trial.run_to_the_last_page(&world);
            let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
            assert!(wait_ms <= PROMISED_MS, "{seed} {swallowers:?}: {wait_ms}");
            swallowers.insert(trial.asks().last().unwrap().pair[0], ticks);
        }
    }
}

#[test]
fn nor_does_one_on_a_thin_link_hold_her_for_long() {
    read_encrypted();
    let world = with_pages(3, 30);
    // Her question takes 11 s, and the front has had most of it.
    let (upload_ms, fails_ms) = (11_000, BEGINS_MS + 9000);
    let mut trial = behind_link(&world, 4000);
    // Behind so long a queue, every probe crawls.
    trial.link.uplink = Some(Uplink::new(4000, 3000));
    trial.suffer(first_pair(&world, 0)[0], Fault::Paused, fails_ms..u64::MAX);
    trial.run_to_the_last_page(&world);
    let wait_ms = trial.read_ms.values().min().unwrap() - fails_ms;
    assert!(wait_ms <= upload_ms + PROMISED_MS, "{wait_ms}");
}

#[test]
fn nor_does_a_long_cut_of_her_link_during_her_upload() {
    read_encrypted();
    let world = with_pages(3, 40);
    // Her question takes 3 s, and the front never hears of that connection again.
    let (upload_ms, fails_ms) = (3000, BEGINS_MS + 2500);
    for ends_ms in [4, 8, 14, 25, 40].map(|it| fails_ms + it * 1000) {
        let mut trial = behind_link(&world, 16_000);
        trial.link.uplink.as_mut().unwrap().cut_ms = fails_ms..ends_ms;
        trial.suffer(first_pair(&world, 0)[0], Fault::Paused, fails_ms..u64::MAX);
        trial.run_to_the_last_page(&world);
        let wait_ms = trial.read_ms.values().min().unwrap() - ends_ms;
        assert!(wait_ms <= upload_ms + PROMISED_MS, "{ends_ms}: {wait_ms}");
    }
}
