# K22: one lying leader stops its shards until a repair

**Found by** a model that reviewed the lying leader.

**Cause.** Followers take their leader's word that a round is committed, and a commit was for ever. Told different pages, none could gather a majority.

**Fix, among six.** A replica that has not signed drops its page once three others have another, and recovers as from an old disk (`node/retreat.rs`). A certified page has three honest signers, who never drop it, and
the other three cannot confirm a rival. The page of a majority of the honest five is dropped by none of them unless the liar adds its word, and then any page will do.

**Cost.** A replica that has dropped its page logs the leader that sent it, and no longer lists dissenters in its status.

**Fix, for a liar that is replaced.** Any replica can stop its shard by answering or standing in later terms, or by saying that the others have restarted: 0 to 6 pages in 600 rounds, among six. Replacing it did not help,
because a replica with no leader took a dropped relay back at once. The others now first get 30 s without it if they have a vote to spare, and 1.5 s if not. With three replicas, or with one down, a slow election can still let it back in.

**Each trick against six.** Every scripted lie now runs against five and six, and so does the random liar. None forks six, and 700 seeds of the search for forks find none. These still stopped six:

| Trick | Until | What was tried, or what it would take |
| --- | --- | --- |
| It splits them three and two, and the two restart | A repair | They cannot tell whether they signed. Letting them drop the page anyway forked 5 of 200 seeds, and was undone. A note of each signature would be a fourth sync on the way to every page |
| It calls rival entries committed that are no pages, or are of different terms | A repair | 29 of 200 seeds stall. Dropping the entries before an outvoted page too left 27, and was undone. In the rest no page is outvoted, and to take back commits on a leader's word would let one liar undo a change of voters |
| It forges terms or restarts | It is replaced | Raft believes any peer's term, and the gate any peer's word of a restart. Both would have to be signed by a majority or by the replica that they name, which is a protocol for Byzantine faults |

**With five or fewer**, each of two rival pages may have been certified, so neither pair can give way without the administrator.

**Tests.** `followers_that_were_told_different_pages_go_on_by_themselves`, `a_liar_that_has_stopped_its_shard_is_cut_off_by_its_replacement`, and the searches for forks among six.

**Later,** [pledges and limits on terms](../pledges-and-terms.md) ended all three rows.

## The last cause: signing before the page was decided

**How it showed.** The liar let one follower alone hear a quorum. That one signed for good, and the others dropped the page. One such victim stopped four replicas, and three stopped six.
Among five, or in the first page that names a successor, any split was enough.

**Fix.** [Locks](../locks.md), where the costs and the failed steps are too.

**Tests.** The four expected failures in `simulation/liar/even.rs` and `forks.rs`, with their seeds and limits. Their liar now also backs and locks its pages, and hides the victim's lock, which would otherwise spoil the trap. `liar/cunning.rs` searches at random.

**Still open:** [three or five with a cut](odd-shard-stopped-by-a-liar.md), and [a lie about a swap](swap-stopped-by-a-liar.md).
