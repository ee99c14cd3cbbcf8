# A bare majority publishes nothing while two of its followers cannot reach each other (open)

**Found by** a model testing replacements, on real processes. Two replicas of five, or of six, were down, and two followers were cut apart. Each still reached the leader. No page came for 120 s, and the shard went on 3 s after the cut healed. Nothing was lost, and `fed status` failed meanwhile.
In the simulation it also stood for 70 s among six with all up, when the leader reached only three, two of those were cut apart, and four others all reached each other. The leader commits, so nobody blames it.

**Cause, by reading.** A replica signs a page only once a majority has [confirmed it](../docs/replication.md#forks) to that replica itself. The two followers each lack the other's confirmation.

**Fix.** None has been tried. Taking the leader's word for the others would let one lying leader fork the shard. Confirmations would have to be signed and passed on, which changes the protocol.

**Test.** `a_bare_majority_publishes_while_two_of_its_followers_are_cut_apart` is expected to fail.
