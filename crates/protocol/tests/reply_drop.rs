//! Which drops an agent must have read before it acts on an answer.

use std::collections::BTreeSet;

use lantern_local_federation::founding;
use lantern_protocol::reply_drop::Relays;
use lantern_protocol::{Directories, RelayId, Settings};
use rand::SeedableRng;
use rand::rngs::StdRng;

const DAY_MS: u64 = 86_400_000;

/// Whether the agent acts on that day without the dead. Three relays become seven on day 100.
fn is_covered(day: u64, dead: &[u16]) -> bool {
    let found = |relays: u16, seed| {
        let addresses = Vec::from_iter((0..relays).map(|it| {
            (
                format!("mesh{seed}:{}", it + 1),
                format!("public{seed}:{}", it + 1),
            )
        }));
        let rng = &mut StdRng::seed_from_u64(seed);
        founding::local(Settings::sized_for(relays, 2000), &addresses, &[1], rng).unwrap()
    };
    let (small, large) = (found(3, 1), found(7, 2));
    let mut directories = Directories::new(small.directory.clone()).unwrap();
    let mut next = small
        .directory
        .successor(small.directory.settings.round_at(100 * DAY_MS));
    next.relays.extend_from_slice(&large.directory.relays[3..]);
    directories
        .add(next.sign(&small.federation).unwrap())
        .unwrap();

    let read = BTreeSet::from_iter((0..7).filter(|it| !dead.contains(it)).map(RelayId));
    Relays::at(&directories, day * DAY_MS).are_covered_by(&read)
}

#[test]
fn the_holders_of_a_code_from_before_a_federation_grew_are_waited_for() {
    assert!(!is_covered(100, &[0, 1]) && !is_covered(107, &[0, 1]));
    assert!(is_covered(100, &[0, 3, 4]) && is_covered(108, &[0, 1, 2]));
}

#[test]
#[should_panic(expected = "open bug: old-code-has-too-few-copies")]
fn so_are_they_by_an_agent_that_was_off_for_the_next_nine_days() {
    assert!(!is_covered(107, &[0, 1]));
    assert!(
        !is_covered(109, &[0, 1]),
        "open bug: old-code-has-too-few-copies"
    );
}
