//! Phones that read encrypted.

mod audits;
mod fallback;
mod pairs;
mod restarts;
mod short_runs;
mod thin_links;
mod twins;

use super::*;
use crate::simulation::world::{BUCKET, READS_ENCRYPTED};

/// An `Ask`, as its front saw it.
#[derive(Debug)]
struct Asked {
    at_ms: u64,
    pair: [RelayId; 2],
    /// The start of its hash.
    question: u64,
    slots: u8,
    has_bytes: bool,
}

/// For the rest of this test, phones that would read lightly read encrypted.
fn read_encrypted() {
    READS_ENCRYPTED.set(true);
}

impl Trial {
    /// An upload must follow its hash at the same front, and counts as one with it.
    fn asks(&self) -> Vec<Asked> {
        let mut asks = Vec::<Asked>::new();
        for (at_ms, to, request) in &self.link.frames {
            let Request::Ask {
                question,
                slots,
                partner,
                bytes,
                ..
            } = request
            else {
                continue;
            };
            let new = Asked {
                at_ms: *at_ms,
                pair: [*to, partner.0],
                question: u64::from_le_bytes(*question.0.first_chunk().unwrap()),
                slots: *slots,
                has_bytes: bytes.is_some(),
            };
            if new.has_bytes {
                let last =
                    (asks.iter_mut()).rfind(|it| (it.pair[0], it.question) == (*to, new.question));
                *last
                    .filter(|it| !it.has_bytes)
                    .expect("the hash goes first") = new;
            } else {
                asks.push(new);
            }
        }
        asks
    }
}

fn first_pair(world: &World, seed: u64) -> [RelayId; 2] {
    let (front, partners) = first_team(world, seed);
    [front, partners[0]]
}

/// Runs tests of light reads again. Each would pass on whole pages too, so it must have asked a question.
macro_rules! as_for_light_reads {
    ($($(#[$attribute:meta])* $module:ident::$test:ident,)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $test() {
            read_encrypted();
            super::$module::$test();
            assert!(crate::simulation::network::HAS_ASKED.get());
        }
    )*};
}

as_for_light_reads! {
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    faults::the_front_and_any_other_replica_may_fall_silent,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    faults::any_replica_may_lie_or_dawdle_at_either_interval,
    faults::replicas_that_restart_two_by_two_neither_make_a_phone_late_nor_all_see_her_address,
    faults::with_one_replica_silent_every_four_that_remain_are_tried,
    faults::two_liars_are_left_out_too,
    faults::links_that_are_cut_between_replicas_lose_no_alert,
    faults::links_that_are_cut_between_replicas_make_no_page_late,
    faults::a_majoritys_words_keep_a_phone_from_dialling_while_its_shard_is_stalled,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    faults::random_faults_restarts_and_clocks_lose_nothing,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    faults::no_replica_keeps_a_backlog_from_a_phone_that_returns,
    faults::on_a_slow_path_or_behind_a_proxy_a_phone_settles_on_one_sharing,
    faults::two_fronts_in_a_row_that_get_no_more_pages_cost_only_their_silences,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    faults::a_phone_is_in_time_if_replicas_restart_before_the_last_ones_have_partners,
    costs::a_dozing_phone_keeps_its_sharing_and_hears_nothing_between_wake_ups,
    costs::a_phone_goes_back_to_its_front_once_that_has_been_restarted,
    crowds::a_crowd_is_current_within_15_s_of_all_relays_restarting,
    crowds::a_liar_that_shows_the_true_word_of_a_crowd_cannot_make_a_phone_wait,
    crowds::nor_can_one_that_then_hangs_up_or_withholds_her_pages,
    crowds::one_liars_word_of_a_crowd_does_not_let_another_withhold_pages_for_ever,
    crowds::she_says_that_she_is_cut_off_until_they_have_room,
    crowds::two_replicas_that_say_they_are_full_cannot_make_a_phone_wait,
    history::a_new_phone_finds_its_first_page_and_the_time_with_no_whole_page,
    history::a_front_that_lags_by_as_much_as_the_clock_is_slow_does_not_pass_for_current,
    history::only_pages_past_the_signed_retention_are_skipped,
    history::a_fork_stops_the_cursor_until_a_repair,
    history::a_repair_takes_a_running_phone_back_under_a_new_sharing,
    history::so_does_one_that_goes_back_to_a_page_of_the_whole_pace,
    history::a_change_of_replicas_ends_the_sharing,
    late::a_front_that_withholds_old_pages_does_not_make_them_late,
    late::runs_that_are_too_short_for_the_recent_pages_still_reach_an_old_alert,
    late::a_running_phone_reads_on_while_she_joins_one_organizer_after_another,
    late::the_longest_text_and_a_burst_are_shown_in_time,
    late::a_majority_in_reach_is_enough_though_one_of_them_lacks_the_page,
    late::a_backlog_does_not_wait_until_both_of_two_replicas_have_it,
    late::a_majority_in_reach_is_enough_though_one_of_them_can_borrow_from_nobody,
    paces::a_phone_that_holds_a_layout_which_is_not_published_reads_on_under_the_old_one,
    paces::a_live_phone_follows_every_change_in_time,
    paces::a_replica_that_is_cut_off_at_a_change_of_pace_holds_no_phone_back,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    paces::a_backlog_is_read_page_by_page_as_its_pace_is_meant_for_wherever_it_begins_and_ends,
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    paces::phones_share_for_a_new_layout_at_different_times_before_it_begins,
    privacy::only_her_front_sees_her_address_in_a_first_run,
    privacy::replicas_that_return_from_an_outage_are_not_asked_directly,
}

#[test]
fn a_phone_asks_once_and_then_only_listens() {
    read_encrypted();
    let world = with_pages(2, 50);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let counts = (trial.link.dials.len(), trial.asks().len());
    assert_eq!((counts, trial.link.page_count), ((1, 1), 0));
    assert!(trial.link.frames.iter().all(|it| it.0 < BEGINS_MS + 1000));
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 500);
    assert!(matches!(trial.verdicts[..], [(_, Event::Current)]));
}

#[test]
fn the_slots_of_a_question_show_her_organizers_only_in_coarse_steps() {
    read_encrypted();
    let steps: [(_, &[u8]); 6] = [
        (1, &[2]),
        (3, &[4]),
        (5, &[8]),
        (9, &[16]),
        (16, &[16]),
        (19, &[4, 16]),
    ];
    for (organizers, expected) in steps {
        let world = with_pages(organizers, 10);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let mut slots = Vec::from_iter(trial.asks().iter().map(|it| it.slots));
        slots.sort();
        assert_eq!(slots, expected);
    }
}

#[test]
fn pages_that_are_smaller_than_an_answer_are_read_whole() {
    let world = with_pages(1, 20);
    let mut trial = Trial::new(&world, 0);
    trial.state.agree(crate::Choice::EncryptedReads).unwrap();
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    assert!(trial.link.frames.is_empty() && trial.link.page_count >= 20);
}

#[test]
fn a_backlog_comes_newest_first_in_the_blocks_that_all_phones_ask_for() {
    read_encrypted();
    let mut world = with_pages(1, 1500);
    let back_ms = world.now_ms();
    world.publish(5);
    let mut trial = Trial::new(&world, 0);
    trial.link.bytes_per_s = Some(2_500_000);
    trial.run(&world, back_ms..world.now_ms(), 0);
    trial.assert_has_all_once(&world);
    assert_eq!(trial.asks().len(), 1);
    let fetched = trial.link.frames.iter().filter_map(|it| match &it.2 {
        Request::Fetch { pages, .. } if pages.end <= 1280 => Some(pages.clone()),
        _ => None,
    });
    let blocks = (0..10).rev().map(|it| 128 * it..128 * (it + 1));
    assert_eq!(Vec::from_iter(fetched), Vec::from_iter(blocks));
    assert!(trial.read_ms[&1499] < back_ms + 2000 && trial.seemed_current(back_ms + 5000));
}

#[test]
fn in_a_crowd_she_moves_once_and_then_comes_back_for_her_backlog_only_when_she_is_told_to() {
    read_encrypted();
    let mut world = with_pages(1, 300);
    let (back_ms, calm_ms) = (world.now_ms(), world.now_ms() + 100_000);
    world.publish(30);
    let mut trial = Trial::new(&world, 0);
    (0..6).for_each(|id| trial.suffer(RelayId(id), Fault::PutsScansOff, back_ms..calm_ms));
    trial.run(&world, back_ms..world.now_ms() + 20_000, 0);
    trial.assert_has_all_once(&world);
    assert!(trial.longest_wait_ms(&world, back_ms..u64::MAX) < 2000);
    let asks = trial.asks();
    assert!(asks.len() == 2 && !asks[1].pair.iter().any(|it| asks[0].pair.contains(it)));
    let fetches = trial
        .link
        .frames
        .iter()
        .filter(|it| matches!(it.2, Request::Fetch { .. }));
    let waited_ms = asks[1].at_ms + 3000..asks[1].at_ms + 60_000;
    assert!(fetches.clone().all(|it| !waited_ms.contains(&it.0)));
}

#[test]
fn in_a_crowd_she_asks_for_the_blocks_that_depart_next() {
    use lantern_subscription::encrypted::timetable::place_in_turn;
    read_encrypted();
    let mut world = with_pages(1, 1700);
    let (back_ms, calm_ms) = (world.now_ms(), world.now_ms() + 40_000);
    world.publish(25);
    let mut trial = Trial::new(&world, 0);
    (0..6).for_each(|id| trial.suffer(RelayId(id), Fault::PutsScansOff, back_ms..calm_ms));
    trial.run(&world, back_ms..world.now_ms() + 20_000, 0);
    trial.assert_has_all_once(&world);
    let fetched = trial.link.frames.iter().filter_map(|it| match &it.2 {
        Request::Fetch { pages, .. } if it.0 > calm_ms && pages.end <= 1536 => {
            Some((it.0, pages.start))
        }
        _ => None,
    });
    let (times, starts): (Vec<_>, Vec<_>) = fetched.unzip();
    let mut expected = Vec::from_iter((0..12).map(|it| 128 * it));
    expected.sort_by_key(|it| place_in_turn(BUCKET, *it, times[0]));
    assert_eq!(starts, expected);
    assert!(times.iter().filter(|it| **it == times[0]).count() <= 4);
}

#[test]
fn she_keeps_her_place_in_a_scan_that_is_behind_the_clock() {
    use lantern_subscription::encrypted::timetable::place_in_turn;
    read_encrypted();
    let mut world = with_pages(1, 1700);
    // Her blocks begin to depart once she has left her first pair.
    while !(12_000..20_000).contains(&place_in_turn(BUCKET, 0, world.now_ms())) {
        world.publish(1);
    }
    let (back_ms, calm_ms) = (world.now_ms(), world.now_ms() + 40_000);
    world.publish(15);
    let mut trial = Trial::new(&world, 0);
    (0..6).for_each(|id| trial.suffer(RelayId(id), Fault::WithholdsOldBacklog, back_ms..calm_ms));
    trial.run(&world, back_ms..world.now_ms() + 20_000, 0);
    trial.assert_has_all_once(&world);
    let moved_ms = trial.asks()[1].at_ms;
    let starts = trial.link.frames.iter().filter_map(|it| match &it.2 {
        Request::Fetch { pages, .. } if it.0 >= moved_ms && pages.end <= 1536 => Some(pages.start),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(starts),
        Vec::from_iter((0..12).map(|it| 128 * it))
    );
}

#[test]
fn a_question_gets_through_an_uplink_that_takes_longer_than_a_front_is_given() {
    read_encrypted();
    let world = with_pages(1, 40);
    for seed in seeds(4) {
        let mut trial = Trial::new(&world, seed);
        // This question then takes 10 s, as a city's does on 35 kbit/s.
        trial.link.up_bytes_per_s = Some(2000);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let uploads = trial.asks().iter().filter(|it| it.has_bytes).count();
        assert!(uploads <= 4, "{:?}", trial.asks());
        assert!(trial.longest_wait_ms(&world, BEGINS_MS + 60_000..u64::MAX) < 1000);
    }
}
