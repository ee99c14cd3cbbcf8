//! Shards follow the relays, a step at a time.

use lantern_local_federation::founding;
use lantern_protocol::founding::placement;
use lantern_protocol::{
    Directories, Directory, Identity, RelayEntry, RelayId, Round, Settings, sizing,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

fn found(relays: u16, shards: u16, rng: &mut StdRng) -> (Identity, Directories) {
    let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let settings = Settings {
        shards,
        ..Settings::sized_for(relays, 1000)
    };
    let local = founding::local(settings, &addresses, &[2], rng).unwrap();
    (local.federation, Directories::new(local.directory).unwrap())
}

/// Signs `next` and every step after it, each of which the history must take. Returns their count.
fn settle(key: &Identity, history: &mut Directories, next: Directory) -> usize {
    let steps = std::iter::successors(Some(next), placement::step).take(50);
    let sign = |mut step: Directory| {
        step.activation = Round(history.latest().version.into());
        let signed = history.latest().successor_with(step).sign(key).unwrap();
        assert!(history.add(signed).unwrap());
    };
    steps.map(sign).count() - 1
}

fn spread(counts: impl Iterator<Item = usize> + Clone) -> usize {
    counts.clone().max().unwrap() - counts.min().unwrap()
}

#[test]
fn a_new_federation_needs_no_step() {
    for relays in [2, 3, 4, 5, 6, 7, 12, 48] {
        let (_, history) = found(relays, relays, &mut StdRng::seed_from_u64(1));
        assert_eq!(placement::step(history.latest()), None, "{relays}");
    }
}

#[test]
fn any_growth_or_shrinking_ends_even_after_a_few_steps() {
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (key, mut history) = found(rng.random_range(2..8), rng.random_range(1..20), rng);
        let mut ids = 100..;
        for _ in 0..4 {
            let mut next = Directory::clone(history.latest());
            for id in ids.by_ref().take(rng.random_range(0..10)) {
                let (card, name) = (Identity::generate(rng).card(), id.to_string());
                next.relays.push(RelayEntry::new(
                    RelayId(id),
                    name,
                    card,
                    "".into(),
                    "".into(),
                ));
            }
            let leaving = rng.random_range(0..next.relays.len() - 1);
            (next.relays.iter_mut().sample(rng, leaving).into_iter())
                .for_each(|it| it.retiring = true);
            let staying = next.relays.len() - leaving;

            let steps = settle(&key, &mut history, next);
            let last = history.latest();
            assert!(steps <= 12, "seed {seed}: {steps} steps");
            assert_eq!(last.relays.len(), staying, "seed {seed}");
            assert_eq!(last.settings.replicas, sizing::replicas(staying));
            let held = last
                .relays
                .iter()
                .map(|it| last.shards_held_by(it.id).count());
            assert!(spread(held) <= 1, "seed {seed}");
            let led =
                |relay: &RelayEntry| last.shards.iter().filter(|it| it[0] == relay.id).count();
            assert!(spread(last.relays.iter().map(led)) <= 2, "seed {seed}");
        }
    }
}

/// The sizes that shards have on the way to a placement that fits, from one that an earlier release made.
fn sizes_from(replicas: u8, cooperatives: &[&str]) -> (Vec<u8>, Directory) {
    let rng = &mut StdRng::seed_from_u64(1);
    let (key, history) = found(cooperatives.len() as u16, 12, rng);
    let mut listed = history.latest().relays.clone();
    (listed.iter_mut().zip(cooperatives))
        .for_each(|(relay, name)| relay.cooperative = (*name).into());
    let settings = Settings {
        replicas,
        ..history.latest().settings.clone()
    };
    let first = Directory::first("Mutual".into(), &key, settings, listed, Vec::new());
    let mut history = Directories::new(first.sign(&key).unwrap()).unwrap();
    settle(&key, &mut history, first);
    let mut sizes = Vec::from_iter(history.iter().map(|it| it.settings.replicas));
    sizes.dedup();
    (sizes, Directory::clone(history.latest()))
}

#[test]
fn shards_of_any_size_come_to_theirs_through_even_sizes_only() {
    let names = ["a", "b", "c", "d", "e", "f", "g"];
    let ways: [(usize, &[u8]); 9] = [
        (2, &[1, 2]),
        (3, &[3]),
        (3, &[1, 3]),
        (4, &[3, 4]),
        (5, &[5, 4]),
        (6, &[5, 6]),
        (6, &[1, 2, 4, 6]),
        (6, &[3, 4, 6]),
        (7, &[7, 6]),
    ];
    for (cooperatives, way) in ways {
        assert_eq!(sizes_from(way[0], &names[..cooperatives]).0, way);
    }
}

#[test]
fn one_cooperative_holds_both_replicas_until_there_is_a_second() {
    assert_eq!(sizes_from(2, &["a", "a"]).0, [2]);
    let (sizes, mut directory) = sizes_from(1, &["a", "a", "a", "a"]);
    assert_eq!(sizes, [1, 2]);
    directory.relays[3].cooperative = "b".into();
    let steps = std::iter::successors(Some(directory), placement::step).take(50);
    let last = steps.last().unwrap();
    assert_eq!(placement::step(&last), None);
    assert!((last.shards.iter()).all(|it| last.are_independent(it[0], it[1])));
}
