//! From sums to the pace.

use lantern_protocol::{Budget, Directory, Round};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{at_epsilon_one, federation};
use crate::{Sums, Terms};

/// The pace of every round, for one sum in each period.
fn paces(directory: &Directory, values: impl IntoIterator<Item = Option<i64>>) -> Vec<u16> {
    let sum_rounds = u64::from(directory.settings.budget.unwrap().sum_rounds);
    let (mut sums, mut paces) = (Sums::default(), Vec::new());
    for (period, value) in (1..).map(|n| Round(n * sum_rounds)).zip(values) {
        let now_ms = directory.settings.round_start_ms(period.next());
        sums.merge(directory, value.map(|value| (period, value)), now_ms);
        paces.extend((2..2 + sum_rounds).map(|n| sums.pace(directory, Round(period.0 + n))));
    }
    paces
}

/// The pace at rest of these places in the result of [`paces`], which starts at round 10.
fn resting(places: std::ops::Range<u16>) -> Vec<u16> {
    Vec::from_iter(places.map(|place| if (place + 10) % 3 == 0 { 4 } else { 0 }))
}

#[test]
fn without_a_budget_the_pace_is_constant() {
    let mut directory = Directory::clone(at_epsilon_one().latest());
    directory.settings.budget = None;
    assert_eq!(
        Sums::default().pace(&directory, Round(7)),
        directory.settings.pace
    );
}

#[test]
fn a_surge_raises_the_pace_from_the_floor_to_full_and_back() {
    let directories = at_epsilon_one();
    let directory = directories.latest();
    let paces = paces(
        directory,
        (0..100).map(|n| Some(if n == 2 { 400_000 } else { 0 })),
    );
    assert_eq!(paces[..16], resting(0..16));
    assert_eq!(paces[16..24], [directory.settings.pace; 8]);
    assert_eq!(paces[784..], resting(784..800));
}

#[test]
fn missing_sums_give_the_full_pace_and_keep_the_credit() {
    let directories = at_epsilon_one();
    let directory = directories.latest();
    let full = directory.settings.pace;
    assert_eq!(Sums::default().pace(directory, Round(100)), full);
    let quiet = paces(directory, [Some(0), None, None, None, Some(0)]);
    assert_eq!(quiet[..24], resting(0..24));
    assert_eq!(quiet[24..32], [full; 8]);
    assert_eq!(quiet[32..], resting(32..40));

    let outage = [Some(400_000)]
        .into_iter()
        .chain([None; 100])
        .chain([Some(0)]);
    assert_eq!(paces(directory, outage).last(), Some(&full));
}

#[test]
fn an_organizer_at_her_limit_holds_the_pace_at_no_more_than_her_lanes() {
    let directories = federation(Budget::new(u32::MAX), &[1]);
    let directory = directories.latest();
    for lanes in [1, 2, 4, 5] {
        let limit = Terms::of(directory).unwrap().share_limit(lanes) as i64;
        let paces = paces(directory, [Some(limit); 100]);
        assert_eq!(paces.iter().max(), Some(&lanes.max(4)));
    }
    // The most lanes count only at the full pace.
    let full = directory.settings.pace;
    let most = crate::terms::large_share(full);
    let limit = Terms::of(directory).unwrap().share_limit(most) as i64;
    let paces = paces(directory, [Some(limit); 100]);
    assert_eq!(paces.iter().max(), Some(&full));
}

#[test]
fn no_sums_take_the_pace_past_full_or_starve_the_floor() {
    let directories = at_epsilon_one();
    let directory = directories.latest();
    let mut rng = StdRng::seed_from_u64(1);
    let choices = [i64::MIN, i64::MAX, -1, 0, 5000, -40_000];
    for choices in [&choices[..], &choices[..1], &choices[2..]] {
        let values = (0..300).map(|_| Some(choices[rng.random_range(0..choices.len())]));
        let paces = paces(directory, values);
        assert!(paces.iter().all(|pace| *pace <= directory.settings.pace));
        assert!(paces.windows(3).all(|run| run != [0, 0, 0]));
        assert!(paces.iter().all(|pace| !(1..4).contains(pace)));
    }
}

#[test]
fn a_relay_cannot_lower_a_sum_or_plant_one_in_the_future() {
    let directories = at_epsilon_one();
    let directory = directories.latest();
    let now_ms = directory.settings.round_start_ms(Round(80_001));
    let mut sums = Sums::default();
    sums.merge(directory, [(Round(80_000), 9000)], now_ms);
    let lies = [0, 79_999, 80_000, 80_008, u64::MAX].map(|round| (Round(round), -5));
    sums.merge(directory, lies, now_ms);
    assert_eq!(Vec::from_iter(sums.iter()), [(Round(80_000), 9000)]);
}

#[test]
fn silence_costs_more_at_a_smaller_epsilon() {
    let mean_pace = |epsilon_milli| {
        let directories = federation(Budget::new(epsilon_milli), &[1]);
        let paces = Terms::of(directories.latest()).unwrap().silent_paces();
        paces.iter().copied().map(f64::from).sum::<f64>() / paces.len() as f64
    };
    assert!((1.3..1.4).contains(&mean_pace(u32::MAX)));
    assert!((1.3..1.8).contains(&mean_pace(1000)));
    assert!(mean_pace(100) > 3.0);
}

#[test]
fn a_federation_too_small_to_hear_its_claims_does_not_rest() {
    let mut directory = Directory::clone(at_epsilon_one().latest());
    directory.settings.pace = 20;
    // These are the figures of docs/budget.md.
    for (buckets, least) in [
        (256, 0),
        (128, 0),
        (94, 0),
        (32, 4),
        (8, 16),
        (7, 18),
        (6, 20),
        (4, 20),
    ] {
        directory.settings.buckets = buckets;
        let paces = paces(&directory, [Some(-5000); 10]);
        assert_eq!(paces.iter().min(), Some(&least), "{buckets} buckets");
    }
}
