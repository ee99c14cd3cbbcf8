# N89: with committees and five relays, two wrong clocks stopped every shard

**Found by** a model testing the core.

**Cause.** A committee needs four relays that agree on the time, and each went by its own clock.

**Fix.** With committees, a relay whose clock has been over a round from a majority of all relays' for 5 s runs its rounds by theirs (`relay-core/src/clock.rs`). The wait and the wide margin are for readings that
came late. Replicas still judge rounds by their own rules, and the relay's status still fails for its clock.

**Left.** Two clocks that are wrong by between a quarter of a round and a round cost rounds as before. Two dead relays of five stop committees too, as four must sit.

**Test.** `a_committee_sits_with_two_wrong_clocks_of_five`.
