//! A rota's order, and the waits that follow from it.

use lantern_local_federation::founding;
use lantern_protocol::{Budget, Settings, Share, SignedDirectory, sizing};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn city() -> Settings {
    Settings {
        pace: 22,
        ..Settings::sized_for(48, 600_000)
    }
}

fn listing(settings: Settings, lanes: &[u16]) -> SignedDirectory {
    let (addresses, rng) = (vec![Default::default(); 48], &mut StdRng::seed_from_u64(1));
    (founding::local(settings, &addresses, lanes, rng).unwrap()).directory
}

/// The k-th of 300 organizers has 1/k of the first one's members, but for the `first` herself.
fn zipf(first: u32) -> SignedDirectory {
    let rosters = (1..=300).map(|k| if k == 1 { first } else { 318_000 / k });
    let lanes = rosters.map(|roster| sizing::lanes_among(&city(), roster, 2_000_000));
    listing(city(), &Vec::from_iter(lanes))
}

/// Plays the rota from every place, and gives the most pages in which `whose` has so many turns.
fn most_pages(directory: &SignedDirectory, whose: usize, columns: usize) -> u64 {
    let turns = directory.turns();
    let page = turns.len().min(directory.settings.pace.into());
    let pages = |start| {
        let coming = turns.iter().cycle().skip(start).enumerate();
        let mut hers = coming.filter(|it| *it.1 == whose);
        hers.nth(columns - 1).unwrap().0 / page + 1
    };
    (0..turns.len()).map(pages).max().unwrap() as u64
}

#[test]
fn a_stated_wait_is_never_passed_and_is_exact_for_whole_cycles() {
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..40 {
        let lanes = Vec::from_iter((0..rng.random_range(1..9)).map(|_| rng.random_range(1..30)));
        let pace = rng.random_range(1..40);
        let directory = listing(Settings { pace, ..city() }, &lanes);
        for (whose, share) in directory.shares().iter().enumerate() {
            let own = usize::from(lanes[whose]);
            let turns = directory.turns().iter().filter(|it| **it == whose);
            assert_eq!(turns.count(), own);
            for columns in [1, 2, 7, own, 2 * own] {
                let played = most_pages(&directory, whose, columns);
                let stated = share.rounds(columns as u64);
                assert!(played == stated || (played < stated && columns % own > 0));
            }
        }
    }
}

#[test]
fn a_short_alert_waits_about_a_quarter_of_a_cycle_at_most() {
    let directory = zipf(318_000);
    let most = directory.cycle_pages() * 11 / 40;
    assert!((0..300).all(|whose| most_pages(&directory, whose, 1) <= most));
    assert!(directory.shares().iter().all(|it| it.rounds(1) <= most));
}

#[test]
#[should_panic(expected = "open bug: lone-alert-waits-its-turn")]
fn every_organizer_of_a_city_has_a_turn_for_a_lone_alert_within_10_s() {
    let directory = zipf(318_000);
    let pages = (0..300).map(|whose| most_pages(&directory, whose, 1));
    let wait_ms = pages.max().unwrap() * u64::from(directory.settings.round_ms);
    assert!(
        wait_ms <= 10_000,
        "open bug: lone-alert-waits-its-turn: {wait_ms} ms"
    );
}

#[test]
fn one_senders_list_of_the_whole_peak_has_its_turns_within_two_minutes() {
    // The fullest bucket has about 2,500 records, at 13 to a column, and the text five times.
    let columns = 200;
    assert!(most_pages(&zipf(600_000), 0, columns) <= 60);
}

#[test]
fn where_all_lanes_fit_in_a_page_a_lone_alert_waits_one_round() {
    let shares = listing(city(), &[2, 16, 2, 2]).shares();
    assert!(shares.iter().all(|it| it.rounds(2) == 1));
    assert_eq!(Share::whole(2).rounds(5), 3);
}

#[test]
fn under_a_budget_the_lanes_ahead_of_a_lone_alert_go_at_the_resting_pace() {
    let budget = Some(Budget::new(1000));
    let shares = listing(Settings { budget, ..city() }, &[2; 21]).shares();
    // Forty lanes, in pages of four that come every third round.
    assert_eq!(shares[0].rounds(2), 30);
}
