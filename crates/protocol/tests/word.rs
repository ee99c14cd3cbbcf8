use lantern_local_federation::founding;
use lantern_protocol::feed::Signal;
use lantern_protocol::{Directories, RelayId, Settings, Shard, Word};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
fn a_word_holds_only_from_a_replica_for_its_own_shard_page_and_time() {
    let (addresses, rng) = (vec![Default::default(); 6], &mut StdRng::seed_from_u64(1));
    let local = founding::local(Settings::sized_for(6, 1), &addresses, &[1], rng).unwrap();
    let directories = Directories::new(local.directory.clone()).unwrap();
    for (id, identity) in (0..).map(RelayId).zip(&local.relays) {
        let word = Word::sign((id, identity), (&directories, Shard(0)), 7, 9000);
        let is_replica = local.directory.replicas(Shard(0)).contains(&id);
        assert_eq!(word.verifies(&directories, Shard(0)), is_replica);
        assert!(!word.verifies(&directories, Shard(1)));
        for altered in [
            Word { next: 6, ..word },
            Word {
                clock_ms: 9001,
                ..word
            },
        ] {
            assert!(!altered.verifies(&directories, Shard(0)));
        }
        let signal = Signal::Word(word);
        assert_eq!(Signal::decode(&signal.encode()), Some(signal));
    }
}
