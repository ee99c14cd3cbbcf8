//! What relays can see of a subscriber.

use std::collections::{BTreeMap, HashSet};

use lantern_subscription::wire::Frame;

use super::*;

pub fn assert_no_second_share(trial: &Trial) {
    let (mut holders, mut seals) = (BTreeMap::new(), HashSet::new());
    for ((_, to, request), dial) in trial.link.frames.iter().zip(&trial.link.frame_dials) {
        match request {
            Request::Subscribe {
                sharing,
                own,
                partners,
                ..
            } => {
                let team = [*to].into_iter().chain(partners.iter().map(|it| it.0));
                let shares = BTreeMap::from_iter(team.zip(0..));
                assert_eq!(shares.len(), partners.len() + 1);
                assert!(seals.insert(own.encapsulated));
                holders.insert((dial, sharing), shares);
            }
            Request::Replace {
                sharing, old, new, ..
            } => {
                let shares = holders.get_mut(&(dial, sharing)).unwrap();
                let share = shares[old];
                assert_eq!(*shares.entry(*new).or_insert(share), share);
            }
            _ => {}
        }
    }
}

/// All but the contents of the front's share, which is sealed and uniformly random.
fn visible(trial: &Trial) -> impl PartialEq + use<'_> {
    let frames = trial
        .link
        .frames
        .iter()
        .cloned()
        .map(|(at_ms, to, mut request)| {
            if let Request::Subscribe { own, .. } = &mut request {
                own.ciphertext = vec![0; own.ciphertext.len()].into();
            }
            (at_ms, to, request.encode())
        });
    (
        Vec::from_iter(frames),
        &trial.link.dials,
        &trial.requests,
        trial.link.carried_bytes,
    )
}

#[test]
fn twins_do_the_same_whatever_their_columns_hold_and_whomever_they_follow() {
    let altered = |alter: fn(&mut [u8])| {
        let mut world = following(2);
        (0..60).for_each(|_| world.publish_altered(alter));
        world
    };
    let mut one_slot = World::light(1, &[3, 3, 3], |_| {});
    one_slot.publish(60);
    let worlds = [
        with_pages(2, 60),
        altered(|_| {}),
        altered(|it| it.fill(0)),
        altered(|it| it.fill(7)),
        one_slot,
    ];
    for seed in seeds(6) {
        let trials = worlds.each_ref().map(|world| {
            let mut trial = Trial::new(world, seed);
            trial.reads = [trial.reads, costs::DOZING][seed as usize % 2];
            for (id, fault) in
                (0..).zip([Fault::FlipsABit, Fault::Paused, Fault::BlamesPartners].repeat(2))
            {
                let from_ms = BEGINS_MS + 60_000 + 25_000 * u64::from(id);
                trial.suffer(RelayId(id), fault, from_ms..from_ms + 40_000);
            }
            trial.run(world, BEGINS_MS + 50_000..world.now_ms() + 60_000, 0);
            trial.assert_has_all_once(world);
            trial
        });
        assert!(
            trials.iter().all(|it| visible(it) == visible(&trials[0])),
            "{seed}"
        );
    }
}

#[test]
fn a_slot_stays_when_its_organizer_leaves_the_layout() {
    let [hers, anothers] = [2, 3].map(|delisted| {
        let mut world = with_pages(3, 20);
        world.amend(|directory| {
            directory.organizers.remove(delisted);
            directory
                .lay_out(2, lantern_protocol::CHANNEL_MEMBERS)
                .unwrap();
        });
        publish(&mut world, 20);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert_eq!(trial.sharings().len(), 4);
        Vec::from_iter(
            (trial.link.frames.iter()).map(|(at_ms, to, it)| (*at_ms, *to, it.encode().len())),
        )
    });
    assert_eq!(hers, anothers);
}

#[test]
fn a_front_that_calls_every_partner_dead_gets_no_second_share_and_no_direct_question() {
    let world = with_pages(1, 30);
    for seed in seeds(6) {
        let mut trial = Trial::new(&world, seed);
        trial.suffer(
            first_team(&world, seed).0,
            Fault::BlamesPartners,
            BEGINS_MS + 9000..u64::MAX,
        );
        trial.run_to_the_last_page(&world);
        assert_no_second_share(&trial);
        assert!(
            trial
                .link
                .frames
                .iter()
                .any(|it| matches!(it.2, Request::Replace { .. }))
        );
        assert!(trial.sharings().iter().all(|it| !it.is_direct));
    }
}

#[test]
fn a_new_network_gets_new_keys_and_a_new_sharing_at_a_front_drawn_afresh() {
    let (world, mut same_front) = (with_pages(1, 20), 0);
    for seed in 0..30 {
        let mut trial = Trial::with_trusted_clock(&world, seed);
        trial.moves_ms = Some(BEGINS_MS + 30_000);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert_no_second_share(&trial);
        let (sharings, keys) = (
            trial.sharings(),
            trial.link.frames.iter().filter(|it| it.2 == Request::Keys),
        );
        assert_eq!(
            (trial.link.dials.len(), sharings.len(), keys.count()),
            (2, 2, 2)
        );
        same_front += usize::from(sharings[0].to == sharings[1].to);
    }
    assert!(same_front < 12, "{same_front}");
}

#[test]
pub fn replicas_that_return_from_an_outage_are_not_asked_directly() {
    let world = with_pages(1, 70);
    for (seed, down_ms) in seeds(12).flat_map(|it| [(it, 40_000), (it, 110_000)]) {
        let (mut trial, from_ms) = (Trial::new(&world, seed), BEGINS_MS + 20_000);
        (0..3).for_each(|id| trial.suffer(RelayId(id), Fault::Dead, from_ms..from_ms + down_ms));
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let sharings = trial.sharings();
        assert!(
            sharings.iter().all(|it| !it.is_direct),
            "{seed} {down_ms}: {sharings:?}"
        );
        assert!(trial.longest_wait_ms(&world, from_ms + down_ms..u64::MAX) <= PROMISED_MS);
    }
}

#[test]
pub fn only_her_front_sees_her_address_in_a_first_run() {
    let world = with_pages(1, 10);
    let mut trial = Trial::new(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let dialled = BTreeSet::from_iter(trial.link.dials.iter().map(|it| it.1));
    assert_eq!(dialled.len(), 1);
}

#[test]
fn nor_do_others_if_her_clock_is_wrong_and_so_are_two_of_theirs() {
    let world = with_pages(1, 10);
    for (seed, ahead_ms) in seeds(6).flat_map(|it| [(it, -3_600_000), (it, 3_600_000)]) {
        let mut trial = Trial::new(&world, seed);
        trial.phone_ahead_ms = ahead_ms;
        trial.link.relays_ahead_ms = [0, 1].map(|id| (RelayId(id), ahead_ms)).into();
        trial.run_to_the_last_page(&world);
        let dialled = BTreeSet::from_iter(trial.link.dials.iter().map(|it| it.1));
        assert_eq!(dialled.len(), 1, "{seed} {ahead_ms}");
        let now = crate::simulation::skewed(world.now_ms(), ahead_ms);
        let found_ms = trial.state.clock(now).clock_ahead_ms().unwrap();
        assert!(found_ms.abs_diff(ahead_ms) < 2000, "{seed} {found_ms}");
    }
}

#[test]
fn a_front_that_lags_cannot_pass_for_current_by_giving_old_stamps() {
    let world = with_pages(1, 40);
    for seed in seeds(6) {
        let (mut trial, from_ms) = (Trial::new(&world, seed), BEGINS_MS + 100_000);
        let (front, _) = first_team(&world, seed);
        trial.suffer(front, Fault::Late { ms: 20_000 }, BEGINS_MS..u64::MAX);
        trial.run(&world, from_ms..world.now_ms() + PROMISED_MS, 0);
        assert_eq!(trial.sharings()[0].to, front);
        assert!(trial.longest_wait_ms(&world, from_ms..u64::MAX) <= PROMISED_MS);
    }
}

#[test]
#[should_panic(expected = "open bug: front-counts-organizers")]
fn relays_cannot_tell_whether_she_follows_a_third_organizer() {
    let [two, three] = [2, 3].map(|organizers| {
        let world = with_pages(organizers, 10);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        trial.sharings().len()
    });
    assert_eq!(two, three, "open bug: front-counts-organizers");
}
