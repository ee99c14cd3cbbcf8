# Open: a rollback that leaves no trace, beside a second bad disk, loses a saved page

**Found by** models reading the recovery gate. The docs had it as a limit.

**How it shows.** Of four replicas, a, b and c save a page. Then a is rolled back, b is wiped and c is silent. After 3 s, a, b and d use its number again. Two rollbacks of three also forget a swap.

**Why the replicas cannot fix it.** Take a second run in which that page was never made, a only reboots, b is wiped and c is dead. The three have the same bytes and hear the same. That run has one lost disk and one dead relay of four, and must go on. So the first goes on too.
A longer wait than 3 s only needs a longer silence. [Even shards](../even-shards.md) has the same argument for three.

**Untried.** An agent could also notice the loss afterwards, and send again.

**Tests.** Expected failures in `simulation/lost_majority.rs` and `forgotten_swaps.rs`.

**A second reader's verdict.** The argument holds for the replicas: the two runs give them the same disks and messages. It does not cover the whole system, since agents and followers hold certificates of the lost page.
They could shorten the loss but not rule it out, as they may all be silent too. One rollback that did leave a trace was being missed, and is [now counted](torn-logs-stop-shard.md): zeros in place of synced frames.

**Narrowed.** Agents now [show their newest receipts](lost-majority.md#witnesses). With one running, the three wait for c and nothing is lost: `it_makes_a_rollback_and_a_wiped_disk_wait_for_the_silent_replica_that_has_the_page`.
The expected failures have no agent. If every replica answers and none looks lost, the gate opens at once, and so can come before the receipt.

**A third reader's verdict.** The replicas have no fix left, since each twin is a run in which they must go on. Agents could narrow it further, by keeping the receipt on disk and sending again when its page is replaced. That is untried, and could not save the page.

**Narrowed again.** Agents now [keep the receipt on disk, and send again](lost-majority.md#the-survivor-waits-and-the-agent-remembers) when they find its page replaced. So the loss is noticed, its alerts go again and `fed status` asks for a repair, even if the agent was off. That was run on real processes with copied folders, and not with block-level rollbacks. The page's number is still used twice, and the two expected failures stay.
