//! Phones that stream, poll and doze side by side, and alerts whose pieces are far apart.

use lantern_city::{Case, Greed, Group, Outcome, Scenario, Size, run};

const SMALL: Size = Size {
    relays: 12,
    buckets: 4,
    phones: 2400,
    threads: 1,
    seed: 1,
};

fn mixed(case: Case, seed: u64) -> Scenario {
    Scenario {
        duration_ms: 115_000,
        is_mixed: true,
        ..case.scenario(Size { seed, ..SMALL })
    }
}

/// With every relay up.
fn third_returns(seed: u64) -> Scenario {
    Scenario {
        outages: Vec::new(),
        ..mixed(Case::ThirdReturns, seed)
    }
}

fn play(scenario: Scenario) -> Outcome {
    let outcome = run(scenario);
    println!("{outcome}");
    outcome
}

fn late(outcome: &Outcome, group: Group) -> u64 {
    assert!(outcome.tallies[group].online.count() > 4000, "{group:?}");
    outcome.tallies[group].late
}

fn assert_whole_readers_in_time(outcome: &Outcome) {
    for group in [Group::Streaming, Group::Returning, Group::Polling] {
        assert_eq!(late(outcome, group), 0, "{group:?}");
    }
}

#[test]
fn phones_that_poll_are_never_late_when_a_third_return() {
    let (feeds, pulls) = (Some((Greed::Streams, 30)), Some((Greed::Pulls, 150)));
    for (seed, greed) in [(1, None), (1, feeds), (2, feeds), (1, pulls)] {
        let outcome = play(Scenario {
            greed,
            ..third_returns(seed)
        });
        assert_whole_readers_in_time(&outcome);
    }
}

#[test]
fn phones_that_poll_are_never_late_beside_a_silent_relay_and_a_greedy_client_too() {
    assert_whole_readers_in_time(&play(Scenario {
        greed: Some((Greed::Streams, 30)),
        ..mixed(Case::ThirdReturns, 1)
    }));
}

#[test]
fn phones_that_poll_are_never_late_when_all_relays_restart() {
    let outcome = play(mixed(Case::AllRestart, 1));
    assert_eq!(late(&outcome, Group::Streaming), 0);
    assert_eq!(late(&outcome, Group::Polling), 0);
}

#[test]
fn dozing_phones_are_never_late_in_a_crowd() {
    let cases = [third_returns(1), mixed(Case::AllRestart, 1)];
    let late = cases.map(|it| late(&play(it), Group::Dozing));
    assert_eq!(late, [0, 0]);
}

/// No order of sending can do this. journal/bugs/scattered-alerts.md counts the bytes.
#[test]
#[should_panic(expected = "open bug: scattered-alerts")]
fn an_alert_that_began_twenty_pages_earlier_is_never_late_when_a_third_return() {
    let outcome = play(Scenario {
        span_pages: 20,
        ..third_returns(1)
    });
    assert_eq!(late(&outcome, Group::Streaming), 0);
    let late = late(&outcome, Group::Returning);
    assert_eq!(late, 0, "open bug: scattered-alerts");
}

fn half_poll(networks: u32, sharing_tenths: u32, seed: u64) -> Scenario {
    Scenario {
        networks: Some(networks),
        sharing_tenths,
        pace: Some(18),
        is_half_polling: true,
        is_mixed: false,
        ..third_returns(seed)
    }
}

#[test]
fn many_pollers_behind_four_addresses_are_never_late_when_a_third_return() {
    let streaming = play(Scenario {
        is_half_polling: false,
        ..half_poll(4, 10, 1)
    });
    assert_eq!(streaming.all().late, 0);
    for seed in 1..=3 {
        assert_whole_readers_in_time(&play(half_poll(4, 10, seed)));
    }
}

#[test]
fn nobody_is_late_when_half_the_phones_share_two_addresses_and_a_third_return() {
    let outcomes = [1, 2, 3].map(|seed| play(half_poll(2, 5, seed)));
    for outcome in &outcomes {
        assert_eq!(late(outcome, Group::Polling), 0);
    }
    let late: u64 = outcomes.iter().map(|it| it.all().late).sum();
    assert_eq!(late, 0);
}
