//! Each case in a small city, beside a control in which a part of the design is off.
//!
//! One of 12 relays stands for five of 48. `cargo run --example city` plays them at any size.

use lantern_city::{Case, FAULTS_MS, Greed, Group, Outcome, Part, Scenario, Size, run};

const SMALL: Size = Size {
    relays: 12,
    buckets: 4,
    phones: 2400,
    threads: 1,
    seed: 1,
};
/// The healthy p99: 25 pages, and the last one's way.
const LISTS_MS: u64 = 50_300;

fn play(case: Case, without: &[Part], seconds: u64) -> Outcome {
    let outcome = run(Scenario {
        without: without.into(),
        duration_ms: 1000 * seconds,
        ..case.scenario(SMALL)
    });
    println!("{case:?} without {without:?}:\n{outcome}");
    outcome
}

fn surge_ms(outcome: &Outcome) -> u64 {
    outcome.all().surge.percentile_ms(99)
}

/// Whether the last ten seconds had every relay at the full pace, and about one connection a phone.
fn has_recovered(outcome: &Outcome) -> bool {
    outcome.seconds.iter().rev().take(10).all(|relays| {
        let connections: u32 = relays.iter().map(|it| it.connections).sum();
        relays.iter().all(|it| it.carried_percent == 100) && connections < SMALL.phones * 11 / 10
    })
}

#[test]
fn a_seed_gives_one_outcome_on_several_threads_too() {
    let played = |seed| {
        let size = Size {
            phones: 300,
            threads: 2,
            seed,
            ..SMALL
        };
        run(Scenario {
            duration_ms: 24_000,
            ..Case::LostRounds.scenario(size)
        })
    };
    let first = played(1);
    assert!(first.all().online.count() > 0 && first == played(1) && first != played(2));
}

#[test]
fn a_lost_round_makes_no_phone_dial() {
    let [with, without] = [&[][..], &[Part::Ticks]].map(|off| play(Case::LostRounds, off, 70));
    assert!(with.rounds.lost > 0 && with.all().online.longest_ms() < 2000);
    assert!(with.handshakes() < 240 && without.handshakes() > 1200);
}

#[test]
fn silent_relays_cost_seconds_and_no_pace_and_get_their_part_back() {
    let outcome = play(Case::FiveSilent, &[], 180);
    assert_eq!(outcome.rounds.skipped, 0);
    assert!(
        outcome.all().online.longest_ms() <= 4000 && surge_ms(&outcome) <= LISTS_MS * 108 / 100
    );
    let silent = &Case::FiveSilent.scenario(SMALL).outages[0];
    assert!(outcome.fraction(&silent.relays, silent.during.end + 60_000) >= 0.8);
    assert!(
        play(Case::FiveSilent, &[Part::Following], 120)
            .rounds
            .skipped
            > 0
    );
}

#[test]
fn at_a_budget_silent_relays_make_no_page_late() {
    let outcome = play(Case::Budget, &[], 140);
    assert!(outcome.all().late == 0 && surge_ms(&outcome) <= 70_000);
    assert!(play(Case::Budget, &[Part::Following], 140).rounds.skipped > outcome.rounds.skipped);
}

#[test]
fn phones_that_return_get_new_pages_at_once_and_their_backlog_near_its_floor() {
    let outcome = play(Case::ThirdReturns, &[], 300);
    assert_eq!((outcome.all().late, outcome.rounds.skipped), (0, 0));
    assert!(outcome.backlog_ms.unwrap() <= outcome.backlog_floor_ms.unwrap() * 5 / 4);
    for part in [Part::NewestFirst, Part::Queueing] {
        assert!(
            play(Case::ThirdReturns, &[part], 110).all().late > 100,
            "{part:?}"
        );
    }
}

fn late_when_a_third_returns(
    seed: u64,
    networks: Option<u32>,
    dials_within_ms: Option<u64>,
) -> u64 {
    let outcome = run(Scenario {
        networks,
        dials_within_ms,
        duration_ms: 110_000,
        ..Case::ThirdReturns.scenario(Size { seed, ..SMALL })
    });
    assert!(outcome.tallies[Group::Returning].online.count() > 5000);
    outcome.all().late
}

#[test]
fn phones_that_return_are_never_late_on_other_seeds() {
    for seed in 2..=6 {
        let late = late_when_a_third_returns(seed, None, None);
        assert_eq!(late, 0, "seed {seed}");
    }
}

#[test]
fn phones_that_return_are_never_late_behind_shared_addresses_or_in_a_slow_crowd() {
    for seed in 1..=3 {
        let late = late_when_a_third_returns(seed, Some(30), Some(2500));
        assert_eq!(late, 0, "seed {seed}");
    }
}

#[test]
fn a_backlog_takes_at_most_a_quarter_more_than_its_bytes_need_on_other_seeds() {
    for seed in 2..=12 {
        let outcome = run(Scenario {
            duration_ms: 300_000,
            ..Case::ThirdReturns.scenario(Size { seed, ..SMALL })
        });
        let limit_ms = outcome.backlog_floor_ms.unwrap() * 5 / 4;
        let is_in_time = outcome.backlog_ms.is_some_and(|it| it <= limit_ms);
        assert!(is_in_time, "seed {seed}");
    }
}

/// No order of sending can do this. journal/bugs/slow-backlog.md counts the bytes.
#[test]
#[should_panic(expected = "open bug: slow-backlog")]
fn a_third_that_missed_a_minute_have_it_within_10_s() {
    let outcome = play(Case::ThirdReturns, &[], FAULTS_MS / 1000 + 11);
    assert!(outcome.all().backlog_pages > 20_000);
    assert_eq!(
        outcome.all().unread_backlog_pages,
        0,
        "open bug: slow-backlog"
    );
}

#[test]
fn those_who_stayed_do_not_notice_a_third_back_from_a_night_away() {
    let outcome = play(Case::Night, &[], 130);
    let stayed = &outcome.tallies[Group::Streaming];
    assert!(
        stayed.online.longest_ms() < 2000 && stayed.surge.percentile_ms(99) <= LISTS_MS * 102 / 100
    );
    assert_eq!((outcome.all().late, outcome.rounds.skipped), (0, 0));
    assert!(outcome.all().unread_backlog_pages > 400_000);
    assert!(play(Case::Night, &[Part::Queueing], 110).all().late > 100);
}

#[test]
fn uneven_uplinks_add_up() {
    let outcome = play(Case::Uneven, &[], 120);
    assert!(outcome.all().online.longest_ms() < 2000 && surge_ms(&outcome) <= LISTS_MS * 101 / 100);
    let control = play(Case::Uneven, &[Part::Weights, Part::Moves], 120);
    assert!(control.all().online.over(4000) > 100);
}

#[test]
fn a_dark_site_lowers_the_pace_until_it_is_back() {
    let outcome = play(Case::DarkSite, &[], 220);
    assert!(outcome.all().late == 0 && outcome.rounds.skipped > 0 && has_recovered(&outcome));
    assert!(play(Case::DarkSite, &[Part::Skipping], 140).all().late > 100);
}

#[test]
fn a_shard_without_a_majority_keeps_its_pages_readable_and_recovers() {
    let outcome = play(Case::NoMajority, &[], 200);
    assert!(outcome.rounds.lost > 15 && has_recovered(&outcome));
    assert!(outcome.all().online.longest_ms() < 10_000);
    assert!(!has_recovered(&play(
        Case::NoMajority,
        &[],
        FAULTS_MS / 1000 + 20
    )));
}

#[test]
fn when_all_relays_restart_phones_are_soon_back() {
    let outcome = play(Case::AllRestart, &[], 160);
    assert!(outcome.all().late == 0 && has_recovered(&outcome));
    assert!(outcome.handshakes() >= u64::from(SMALL.phones));
}

fn late_when_all_48_relays_restart(seed: u64, pace: Option<u16>) -> u64 {
    let size = Size {
        relays: 48,
        buckets: 8,
        phones: 4800,
        threads: 1,
        seed,
    };
    let outcome = run(Scenario {
        duration_ms: 115_000,
        pace,
        ..Case::AllRestart.scenario(size)
    });
    assert!(outcome.all().online.count() > 100_000);
    outcome.all().late
}

#[test]
fn when_all_48_relays_restart_no_page_is_late() {
    for pace in [None, Some(22)] {
        assert_eq!(late_when_all_48_relays_restart(1, pace), 0, "{pace:?}");
    }
}

#[test]
fn when_all_48_relays_restart_no_page_is_late_on_other_seeds() {
    for seed in 2..=3 {
        assert_eq!(late_when_all_48_relays_restart(seed, None), 0, "{seed}");
    }
}

#[test]
fn a_greedy_client_slows_only_itself() {
    for case in [Case::GreedyStreams, Case::GreedyPulls] {
        let outcome = play(case, &[], 100);
        assert!(outcome.all().online.longest_ms() < 3000 && outcome.rounds.skipped == 0);
        assert!(play(case, &[Part::Fairness], 84).rounds.skipped > 0);
    }
}

#[test]
fn polling_and_dozing_phones_read_in_time_beside_the_others() {
    // Dozing phones are woken a bucket at a time, so they need more of them.
    let size = Size {
        buckets: 24,
        ..SMALL
    };
    let outcome = run(Case::Mixed.scenario(size));
    println!("{outcome}");
    for group in [Group::Streaming, Group::Polling, Group::Dozing] {
        let tally = &outcome.tallies[group];
        assert!(
            tally.online.count() > 10_000 && tally.late == 0,
            "{group:?}"
        );
    }
}

#[test]
fn a_client_that_takes_the_spare_room_makes_no_dozing_phone_late() {
    let size = Size {
        buckets: 24,
        ..SMALL
    };
    let outcome = run(Scenario {
        is_mixed: true,
        greed: Some((Greed::Streams, 40)),
        ..Case::GreedyStreams.scenario(size)
    });
    assert!(outcome.tallies[Group::Dozing].online.count() > 10_000);
    assert_eq!(outcome.all().late, 0);
}

#[test]
fn a_client_that_pulls_beside_dozing_phones_lowers_no_pace() {
    let size = Size {
        buckets: 24,
        ..SMALL
    };
    let outcome = run(Scenario {
        is_mixed: true,
        greed: Some((Greed::Pulls, 150)),
        ..Case::GreedyPulls.scenario(size)
    });
    assert!(outcome.tallies[Group::Dozing].online.count() > 10_000);
    assert_eq!((outcome.all().late, outcome.rounds.skipped), (0, 0));
}

#[test]
fn phones_that_return_are_never_late_behind_four_addresses() {
    assert_eq!(late_when_a_third_returns(1, Some(4), None), 0);
}

#[test]
fn phones_leave_relays_that_are_short_of_processor_time() {
    let outcome = play(Case::SomeStarved, &[], 140);
    let usual = outcome.fraction(&[0, 1], 140_000);
    assert!(outcome.all().late == 0 && usual < 0.7);
}

#[test]
fn a_federation_that_is_short_of_processor_time_slows_down_and_does_not_stop() {
    let outcome = play(Case::Starved, &[], 160);
    let pages = outcome.all().online;
    assert!(outcome.rounds.skipped > 0 && outcome.all().late == 0);
    assert!(pages.percentile_ms(99) < 7000);
    assert!(play(Case::Starved, &[Part::Skipping], 130).all().late > 10_000);
}

#[test]
fn rounds_that_crawl_make_no_phone_dial() {
    let outcome = play(Case::Crawl, &[], 150);
    assert!(outcome.all().late == 0 && has_recovered(&outcome));
    assert!(outcome.handshakes() < u64::from(SMALL.phones) / 5);
    let is_crowded = |it: &Outcome| {
        it.seconds
            .iter()
            .flatten()
            .any(|it| it.connections > SMALL.phones / 2)
    };
    let control = play(Case::Crawl, &[Part::Words], 150);
    assert!(is_crowded(&control) && !is_crowded(&outcome));
    assert!(!has_recovered(&control));
}

#[test]
fn forged_words_hide_no_page() {
    let outcome = play(Case::Liar, &[], 90);
    assert!(outcome.all().late == 0 && outcome.all().online.over(4000) > 100);
}

/// Under a budget a page is not due for three rounds, although one may be saved in each.
#[test]
fn a_relay_that_hides_pages_makes_none_late_under_a_budget() {
    let outcome = run(Scenario {
        rests_until_ms: Some(0),
        duration_ms: 90_000,
        ..Case::Liar.scenario(SMALL)
    });
    println!("{outcome}");
    assert!(outcome.all().late == 0 && outcome.all().online.over(4000) > 100);
}
