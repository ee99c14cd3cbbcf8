//! States of a shard that no random life reaches.

use lantern_federation::Survey;
use lantern_federation::repair::{self, Scope};
use lantern_protocol::{PageNumber, Shard};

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
