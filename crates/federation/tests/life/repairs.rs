//! States of a shard that no random life reaches.

use lantern_federation::repair::{self, Scope};
use lantern_federation::{Change, Error, Survey};
use lantern_protocol::{PageNumber, RelayId, Shard};

use crate::administrator::Administrator;
use crate::cluster::Wires;

#[test]
fn pages_that_a_new_replica_has_only_followed_are_called_lost_and_not_built_on() {
    let mut clusters = (0..).map(|seed| Administrator::new(seed, false).cluster().clone());
    let mut cluster = clusters
        .find(|it| it.in_force().settings.replicas >= 4)
        .unwrap();
    (0..8).for_each(|_| cluster.wait(10));
    let newcomer = cluster.in_force().replicas(Shard(0))[0];
    let followed = cluster.shards[0].outlive_in_memory(3, newcomer);
    cluster.now_ms += 600_000;

    let (directories, wires) = (cluster.published.clone(), Wires(cluster.into()));
    let scope = Scope {
        shard: Some(Shard(0)),
        without: Vec::new(),
    };
    let found = repair::examine(&Survey::take(directories, &wires), &wires, &scope);
    let mending = found.unwrap().remove(0);
    assert_eq!(mending.repair.page, PageNumber(3));
    assert_eq!(mending.finding.end, followed as u64);
    assert!(mending.is_lost);
}

#[test]
fn a_repair_without_a_dead_relay_passes_over_no_shard_that_has_yet_to_miss_it() {
    let is_two_by_two = |it: &Administrator| {
        let first = it.cluster().in_force().clone();
        (
            first.relays.len(),
            first.settings.replicas,
            first.settings.shards,
        ) == (2, 2, 2)
    };
    let mut lives = (0..).map(|seed| Administrator::new(seed, false));
    let mut life = lives.find(is_two_by_two).unwrap();
    let dead = life.cluster().in_force().relays[1].clone();
    let successor = crate::whims::machine(&mut life.rng);
    let change = Change::ReplaceRelay(dead.id, successor, None, None);
    life.cluster().down.insert(dead.card.signing);
    assert_eq!(life.sign(change, Some(10), false), Ok(true));
    life.publish().unwrap();
    life.wait(60);

    let repaired = |is_unaware| {
        let mut cluster = life.cluster().clone();
        cluster.shards[1].is_unaware = is_unaware;
        let (directories, wires) = (cluster.published.clone(), Wires(cluster.into()));
        let scope = Scope {
            shard: None,
            without: vec![RelayId(1)],
        };
        repair::examine(&Survey::take(directories, &wires), &wires, &scope).map(|it| it.len())
    };
    let early = repaired(true);
    assert!(
        matches!(early, Err(Error::NotYetStopped(Shard(1)))),
        "{early:?}"
    );
    assert_eq!(repaired(false).unwrap(), 2);
}
