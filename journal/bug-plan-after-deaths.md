# K19: a plan takes effect whoever has died since (open)

**Found by** the administrator's seeded life.

**How it shows.** One of three relays is to be replaced. Before that, the newcomer and another relay die. The shard had a majority, and stops when the plan takes effect, until either starts. Nothing is lost.

**Why it is open.** A page is signed by the replicas of the version that it names, and names the version in force, which is what keeps a leader from hiding a revocation. Relays that could put a version off
could put off a revocation with it. `fed status` exits 1 for both relays beforehand, and `withdraw` takes the plan back.

**Test.** `a_plan_does_not_take_a_majority_that_the_shard_still_has`, expected to fail.

**Why that is forced.** The relays that run are then one of the new three, and the one that the version drops. If those two could certify a page after the version's time, so could a seized relay and one liar, for ever: a phone
cannot tell that the others are dead. Two of the bucket's three replicas are down at that point, so no promise of time applies. With six it takes three deaths.
