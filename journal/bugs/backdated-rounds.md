# Open: a lying leader can publish a revoked laptop's rounds late

**Found by** models reviewing [late rounds](../late-rounds.md). Two tests required it, and are now expected failures in `simulation/liar/late.rs`.

**Cause.** While others are down, a follower hears the same as when an honest leader saved those rounds with them. Refusing would lose saved pages, so replicas cannot fix it.

**Untried.** A phone could mark the alerts of a revoked device that come after it knew of the revocation.
