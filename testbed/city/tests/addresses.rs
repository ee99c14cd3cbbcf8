//! Faults while all phones share a few addresses, as behind carriers or a proxy.

use lantern_city::{Case, Greed, Outcome, Scenario, Size, run};

const SMALL: Size = Size {
    relays: 12,
    buckets: 4,
    phones: 2400,
    threads: 1,
    seed: 1,
};

fn play_in_time(case: Case, size: Size, seconds: u64) -> [Outcome; 2] {
    [1, 4].map(|networks| {
        let outcome = run(Scenario {
            networks: Some(networks),
            duration_ms: 1000 * seconds,
            ..case.scenario(size)
        });
        assert!(outcome.all().online.count() > 50_000);
        assert_eq!(outcome.all().late, 0, "behind {networks}:\n{outcome}");
        outcome
    })
}

#[test]
fn a_dark_site_lowers_the_pace() {
    let outcomes = play_in_time(Case::DarkSite, SMALL, 120);
    assert!(outcomes.iter().all(|it| it.rounds.skipped > 0));
}

#[test]
fn so_does_a_lack_of_processor_time() {
    let outcomes = play_in_time(Case::Starved, SMALL, 130);
    assert!(outcomes.iter().all(|it| it.rounds.skipped > 0));
}

#[test]
fn dozing_phones_are_in_time_beside_a_silent_relay() {
    let size = Size {
        buckets: 24,
        ..SMALL
    };
    play_in_time(Case::Mixed, size, 150);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: few-addresses-overfill")]
fn links_that_are_too_small_lower_the_pace_while_every_relay_is_up() {
    let [apart, together] = [None, Some(4)].map(|networks| {
        run(Scenario {
            networks,
            pace: Some(32),
            duration_ms: 120_000,
            ..Case::Healthy.scenario(SMALL)
        })
    });
    println!("{apart}\n{together}");
    assert!(apart.rounds.skipped > 0);
    assert!(
        together.rounds.skipped > 0 && together.all().late <= apart.all().late,
        "open bug: few-addresses-overfill"
    );
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: one-address-lowers-pace")]
fn one_client_lowers_no_pace_while_a_site_is_dark() {
    let [alone, beside] = [None, Some((Greed::Streams, 400))].map(|greed| {
        run(Scenario {
            pace: Some(8),
            greed,
            duration_ms: 120_000,
            ..Case::DarkSite.scenario(SMALL)
        })
    });
    assert_eq!(alone.rounds.skipped, 0);
    assert_eq!(
        beside.rounds.skipped, 0,
        "open bug: one-address-lowers-pace"
    );
}
