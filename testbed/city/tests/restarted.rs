//! Phones in their first run after a restart, each of which asks a majority for the time.

use lantern_city::{Case, Outcome, Scenario, Size, run};

fn play(case: Case, restarted_tenths: usize, seconds: u64) -> Outcome {
    let size = Size {
        relays: 12,
        buckets: 4,
        phones: 2400,
        threads: 1,
        seed: 1,
    };
    let outcome = run(Scenario {
        restarted_tenths,
        duration_ms: 1000 * seconds,
        ..case.scenario(size)
    });
    println!("{case:?}:\n{outcome}");
    outcome
}

#[test]
fn a_tenth_of_the_phones_can_start_together_after_a_restart() {
    let outcome = play(Case::LostRounds, 1, 70);
    assert!(outcome.rounds.lost > 0 && outcome.all().online.longest_ms() < 2000);
    assert!(outcome.handshakes() < 240);
}

/// The relays start with them, and would give half of their links to questions about the time.
#[test]
fn phones_that_all_start_together_do_not_set_off_a_wave_of_dials() {
    let outcome = play(Case::LostRounds, 10, 40);
    assert!(outcome.all().starting.count() > 15_000);
    assert!(outcome.all().starting.longest_ms() < 15_000 && outcome.handshakes() < 480);
}

#[test]
#[should_panic(expected = "open bug: all-phones-restart")]
fn all_phones_can_start_together_after_a_restart() {
    let outcome = play(Case::LostRounds, 10, 70);
    let longest_ms = outcome.all().online.longest_ms();
    assert!(longest_ms < 2000, "open bug: all-phones-restart");
}
