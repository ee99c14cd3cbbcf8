//! Which two relays answer her, and for how long.

use super::super::faults::{FAILS_MS, assert_in_time};
use super::*;
use crate::keeper::State;
use crate::simulation::pieces::run_stored;
use crate::simulation::storage::stored_phone;

#[test]
fn when_her_front_dies_her_partner_takes_over_and_is_given_only_the_hash() {
    read_encrypted();
    let world = with_pages(1, 20);
    for seed in seeds(6) {
        let [front, partner] = first_pair(&world, seed);
        let asks = assert_in_time(&world, seed, &[(front, Fault::Dead)]).asks();
        let [first, second] = &asks[..] else {
            panic!("{asks:?}");
        };
        assert_eq!((second.pair[0], second.question), (partner, first.question));
        assert!(first.has_bytes && !second.has_bytes);
    }
}

#[test]
fn the_question_for_a_coming_layout_is_uploaded_as_soon_as_its_front_calls_for_it() {
    read_encrypted();
    let mut world = following(1);
    world.plan(30, crate::simulation::world::lay_out(7));
    world.publish_plans();
    publish(&mut world, 20);
    let mut trial = paces::agreeing(&world, 0);
    trial.state.directories = world.directories.clone();
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let (named, asks) = (trial.sharings(), trial.asks());
    assert!(
        asks.len() == 2 && asks[1].has_bytes && asks[1].at_ms < named[1].at_ms + 500,
        "{asks:?}"
    );
}

#[test]
fn a_front_that_has_lost_the_question_is_sent_it_again() {
    read_encrypted();
    let world = with_pages(1, 20);
    let (mut trial, [front, partner]) = (Trial::new(&world, 0), first_pair(&world, 0));
    trial.suffer(front, Fault::Dead, FAILS_MS..u64::MAX);
    trial.suffer(partner, Fault::ForgetsQuestions, FAILS_MS..u64::MAX);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let asks = trial.asks();
    let asked = asks.iter().map(|it| (it.pair[0], it.has_bytes));
    let expected = [(front, true), (partner, true)];
    assert_eq!(Vec::from_iter(asked), expected);
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 2000);
}

#[test]
fn a_front_that_calls_for_it_again_and_again_is_left() {
    read_encrypted();
    let world = with_pages(1, 100);
    let (mut trial, [front, _]) = (Trial::new(&world, 0), first_pair(&world, 0));
    trial.suffer(front, Fault::WantsUploads, BEGINS_MS..u64::MAX);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let asks = trial.asks();
    assert_eq!(asks.iter().filter(|it| it.has_bytes).count(), 2, "{asks:?}");
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 2000);
}

#[test]
fn she_is_in_time_though_every_front_loses_it_again_and_again() {
    read_encrypted();
    let world = with_pages(1, 200);
    let mut trial = Trial::new(&world, 0);
    (0..6).for_each(|it| trial.suffer(RelayId(it), Fault::WantsUploads, BEGINS_MS..u64::MAX));
    trial.run_through(&world);
    trial.assert_has_all_once(&world);
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) <= PROMISED_MS);
}

#[test]
fn fronts_that_have_no_room_get_only_the_hash_of_her_question() {
    read_encrypted();
    let world = with_pages(1, 20);
    let mut trial = Trial::new(&world, 0);
    let wires = std::rc::Rc::new(std::cell::RefCell::new(trial.wires(&world, world.now_ms())));
    wires.borrow_mut().fronts.most_subscriptions = Some(0);
    let start = trial
        .state
        .begin_run(trial.reads, crate::simulation::at(BEGINS_MS));
    let mut reader = trial.reader(start, &wires, BEGINS_MS);
    for now_ms in (BEGINS_MS..world.now_ms()).step_by(100) {
        wires.borrow_mut().now_ms = now_ms;
        reader.step(now_ms);
    }
    trial.link = std::mem::take(&mut wires.borrow_mut().link);
    let asks = trial.asks();
    assert_eq!(
        BTreeSet::from_iter(asks.iter().map(|it| it.pair[0])).len(),
        6
    );
    assert_eq!(asks.iter().filter(|it| it.has_bytes).count(), 0);
}

#[test]
fn a_front_that_calls_her_partner_silent_gets_one_stand_in_and_is_soon_left() {
    read_encrypted();
    let world = with_pages(1, 40);
    for seed in seeds(6) {
        let [front, partner] = first_pair(&world, seed);
        // It cannot be told from a front that hears only its accomplice.
        let cut = [
            (front, Fault::IsCutFrom(1 << partner.0)),
            (front, Fault::BlamesPartners),
        ];
        for fault in cut {
            let asks = assert_in_time(&world, seed, &[fault]).asks();
            let [_, stand_in, away] = &asks[..] else {
                panic!("{asks:?}");
            };
            assert!(stand_in.pair[0] == front && !stand_in.has_bytes);
            assert!(!away.pair.contains(&front) && away.at_ms < stand_in.at_ms + 100_000);
        }
    }
}

#[test]
fn a_front_cannot_have_her_partner_drawn_again_by_ending_her_sharings() {
    read_encrypted();
    let world = with_pages(1, 100);
    let (mut trial, pair) = (Trial::new(&world, 0), first_pair(&world, 0));
    trial.suffer(pair[0], Fault::EndsSharings, BEGINS_MS..u64::MAX);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let asks = trial.asks();
    assert!(
        asks.len() > 5 && asks.iter().all(|it| it.pair == pair),
        "{asks:?}"
    );
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn within_a_day_she_has_a_new_question_and_a_new_pair() {
    read_encrypted();
    let mut world = World::light(1, &[3], |settings| settings.page_rounds = Some(30));
    publish(&mut world, 1440);
    for seed in seeds(2) {
        let mut trial = Trial::new(&world, seed);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 1000);
        let asks = trial.asks();
        let (old, new) = asks.split_at(asks.partition_point(|it| it.question == asks[0].question));
        assert!(old.len() > 4 && old.iter().all(|it| it.pair == old[0].pair));
        assert!(old[1..].iter().all(|it| !it.has_bytes) && new[0].has_bytes);
        assert!(!old[0].pair.contains(&new[0].pair[1]), "{asks:?}");
    }
}

#[test]
fn phones_that_return_to_a_long_backlog_take_one_pair_which_changes_daily() {
    read_encrypted();
    let (mut world, mut pairs) = (with_pages(1, 10), BTreeSet::new());
    let left_ms = world.now_ms();
    world.publish(1);
    let returning = |seed, away_ms| {
        let mut trial = Trial::new(&world, seed);
        trial.run(&world, left_ms - 3000..left_ms, 0);
        trial.state.checkpoint();
        trial.run(&world, left_ms + away_ms..left_ms + away_ms + 3000, 0);
        trial.asks()[1].pair
    };
    for day in 0..4 {
        let chosen =
            BTreeSet::from_iter((0..6).map(|it| returning(it, (24 * day + 8) * 3_600_000)));
        let [front, partner] = *chosen.first().unwrap();
        assert_eq!(chosen, [[front, partner], [partner, front]].into());
        pairs.insert([front, partner]);
    }
    let soon = BTreeSet::from_iter((0..6).map(|it| returning(it, 600_000)));
    assert!(pairs.len() > 2 && soon.len() > 2, "{pairs:?} {soon:?}");
}

#[test]
fn but_not_if_that_would_show_how_far_the_keeper_had_got() {
    read_encrypted();
    let mut world = with_pages(1, 10);
    let left_ms = world.now_ms();
    world.publish(1);
    let pair_after = |seed, away_ms| {
        let (mut trial, back_ms) = (Trial::new(&world, seed), left_ms + away_ms);
        trial.run(&world, left_ms - 3000..left_ms, 0);
        trial.held_up_ms.push(back_ms..back_ms);
        trial.run(&world, back_ms..back_ms + 3000, 0);
        trial.asks()[1].pair
    };
    for seed in 0..3 {
        assert_eq!(pair_after(seed, 600_000), pair_after(seed, 8 * 3_600_000));
    }
}

#[test]
fn a_new_network_and_a_new_run_each_get_a_new_question() {
    read_encrypted();
    let world = with_pages(1, 20);
    let mut trial = Trial::new(&world, 0);
    trial.moves_ms = Some(BEGINS_MS + 20_000);
    trial.run(&world, BEGINS_MS..BEGINS_MS + 40_000, 0);
    trial.run(&world, BEGINS_MS + 40_000..world.now_ms(), 0);
    trial.assert_has_all_once(&world);
    let questions = BTreeSet::from_iter(trial.asks().iter().map(|it| it.question));
    assert_eq!((trial.asks().len(), questions.len()), (3, 3));
}

#[test]
fn so_does_joining_an_organizer_or_leaving_one() {
    read_encrypted();
    let mut world = following(2);
    let (folder, mut trial) = (stored_phone(&world), Trial::new(&world, 0));
    let pair = world.pair_with(OrganizerId(2));
    let join = move |it: &mut State| it.member.add_contact(OrganizerId(2), pair);
    let leave = |it: &mut State| _ = it.leave(OrganizerId(1), None).unwrap();
    trial.acts.push((BEGINS_MS + 20_000, Box::new(join)));
    trial.acts.push((BEGINS_MS + 40_000, Box::new(leave)));
    publish(&mut world, 20);
    run_stored(&mut trial, &world, folder.path(), BEGINS_MS..world.now_ms());
    assert_eq!(trial.shown().len(), world.sent.len());
    let asks = trial.asks();
    assert_eq!(Vec::from_iter(asks.iter().map(|it| it.slots)), [2, 4, 2]);
    assert_ne!(asks[0].question, asks[2].question);
}

#[test]
fn a_pair_that_lacks_the_pages_does_not_hide_the_replicas_that_have_them() {
    read_encrypted();
    let (dead, behind, holder) = (Fault::Dead, Fault::OutOfTouch, Fault::HasNoPartners);
    let faults = [dead, dead, behind, behind, holder, holder];
    assert!(late::catches_up_in_time(6, &faults));
}

#[test]
fn a_lone_survivor_gives_her_whole_pages() {
    read_encrypted();
    late::any_survivor_is_enough_for_the_pages_that_it_has();
}

#[test]
fn so_do_fronts_with_no_partner_in_her_first_run() {
    read_encrypted();
    late::a_new_phone_is_in_time_while_no_front_has_a_partner();
}

#[test]
fn whole_pages_come_within_her_spare_data_while_no_front_has_a_partner() {
    read_encrypted();
    let world = with_pages(1, 40);
    for seed in seeds(4) {
        let mut trial = Trial::new(&world, seed);
        for relay in (0..6).map(RelayId) {
            trial.suffer(relay, Fault::HasNoPartners, FAILS_MS..FAILS_MS + 60_000);
        }
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
        assert!((10..25).contains(&trial.link.page_count));
    }
}
