//! The rounds that a timetable holds.

use std::time::Duration;

use ed25519_dalek::SigningKey;
use lantern_local_federation::founding;
use lantern_protocol::{Bucket, Round, Selection, Settings, SignedDirectory};
use lantern_sending::{Bookings, Need, Opening, Rank, TimetableKey};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// On the hour.
const SEND_MS: u64 = 500_000 * 3_600_000;
const BUCKET: Bucket = Bucket(0);

fn directory() -> SignedDirectory {
    let addresses = Vec::from_iter((0..12).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let (settings, rng) = (
        Settings {
            selection: Some(Selection::Committee),
            ..Settings::sized_for(12, 600_000)
        },
        &mut StdRng::seed_from_u64(1),
    );
    let keys = founding::local(settings, &addresses, &[2], rng);
    keys.unwrap().directory
}

/// How many tries the last of these alerts has in each of its first `rounds`, for 16 listed lanes.
fn tries(device: u8, opening: Opening, alerts: &[(Rank, u32)], rounds: u64) -> Vec<usize> {
    let (directory, mut bookings) = (directory(), Bookings::default());
    let booked = Vec::from_iter(alerts.iter().map(|&(rank, columns)| {
        let need = Need {
            bucket: BUCKET,
            rank,
            columns,
        };
        bookings.book(&directory, 16, (SEND_MS, opening), [need])
    }));
    let tries = booked.last().unwrap().tries(&directory, BUCKET);
    let timetable_key = TimetableKey::new(&SigningKey::from_bytes(&[device; 32]), &directory);
    Vec::from_iter(
        (0..rounds).map(|age| tries.in_round(&timetable_key, Round(tries.start().0 + age))),
    )
}

fn ages(device: u8, opening: Opening, rank: Rank, rounds: u64) -> Vec<usize> {
    let tries = tries(device, opening, &[(rank, 1)], rounds);
    Vec::from_iter((0..tries.len()).filter(|age| tries[*age] > 0))
}

#[test]
fn each_window_has_one_try_at_a_round_that_only_she_knows() {
    let [hers, others] = [1, 2].map(|device| ages(device, Opening::Prompt, Rank::Text, 4000));
    let mut opens = 0;
    for age in &hers {
        let rounds = (opens / 8).clamp(1, 120);
        assert!((opens..opens + rounds).contains(age), "{hers:?}");
        opens += rounds;
    }
    assert!(opens > 3800 && hers[..16] == others[..16] && hers[30..] != others[30..]);
}

#[test]
fn an_urgent_alert_has_a_try_every_four_rounds_for_an_hour_whichever_rounds_are_skipped() {
    for device in 0..8 {
        let ages = ages(device, Opening::Prompt, Rank::Urgent, 4000);
        let hour = Vec::from_iter(ages.iter().copied().filter(|it| (24..1800).contains(it)));
        assert!(hour.windows(2).all(|it| (3..=4).contains(&(it[1] - it[0]))));
        let even = Vec::from_iter(hour.iter().filter(|it| it.is_multiple_of(2)));
        assert!(even.windows(2).all(|it| it[1] - it[0] <= 18));
        assert!(ages.iter().filter(|it| **it >= 2000).count() <= 18);
    }
}

#[test]
fn six_fall_due_in_a_round_and_no_rank_waits_for_a_later_one() {
    let first = |alerts: &[_]| tries(1, Opening::Prompt, alerts, 4);
    assert_eq!(first(&[(Rank::Text, 40)]), [6; 4]);
    assert_eq!(first(&[(Rank::Text, 17), (Rank::Text, 3)]), [0, 0, 1, 3]);
    assert_eq!(first(&[(Rank::Urgent, 12), (Rank::Text, 1)]), [0, 0, 1, 1]);
    assert_eq!(first(&[(Rank::Following, 99), (Rank::Text, 1)]), [1; 4]);
    assert_eq!(first(&[(Rank::Text, 99), (Rank::Urgent, 1)]), [1; 4]);
}

#[test]
fn keys_and_alerts_for_the_hour_start_with_long_windows() {
    let key = Opening::Key(Duration::from_secs(180));
    assert_eq!(ages(1, key, Rank::Key, 120).len(), 4);
    assert_eq!(ages(1, Opening::Scheduled, Rank::Express, 120).len(), 8);
}
