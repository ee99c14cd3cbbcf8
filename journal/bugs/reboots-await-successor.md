# After reboots a shard waited for a dead successor, and the advice went in a circle (mended in part)

**Found by** a model testing [the fix for forgotten swaps](forgotten-swap.md), in 4 runs of 4. Three replicas were growing to five, or moving, and a newcomer had died. Two or three of them rebooted, and the shard stopped.
`retire-relay` said to run `rebalance`, that said to run `repair`, and that refused. Release 0.4.0 goes on by itself.

**Cause.** The survey waits for a silent successor while the shard lists it. `rebalance` gave up such a handover only on the word of a current replica, and none was current.

**Fix.** It also does so if two of the three voters have restarted, none is silent, and no replica counts the retired successor as a voter. `status` and `repair` name those commands.
The survey is unchanged. As with `replace-relay`, the step lets two disks that were rolled back without a trace go on: see `forgotten-successor`.

**A wrong first version** signed the step beside a wiped disk too. On real processes it left the wiped relay as the only replica, which no repair can mend. So no step is signed if a restarted voter has no log, or is over four pages behind.
Then `repair` names `replace-relay`. Relays do not report whether a disk is lost, so one that has kept nearly all its pages still passes for a reboot.

**What it leaves.** The shard waits until the administrator acts. A reboot and a rolled-back disk give the same report, so going on would reopen the fork. That is reasoning: no change to the survey was tried.

**Tests.** `administrator/dead_successors.rs`, both of which time out without the change to `rebalance`. The wait is `reboots-await-successor`, which is [still open](../replication-limits.md).

**Its tester** showed both sides of the four pages. A voter that had merely been off for eight gets no step. A restored disk that is one page old gets one, which left it the only replica: `repair` refused until `add-relay`, `rebalance --offline` and `publish`.
Nothing was lost. Replacing the successor ended the wait in both, so the advice now names that first. The step stays, since a plain power cut is likelier.

**A failed attempt.** We let the survey go on without a listed successor if no disk is lost and its own log has a page from after that successor was due: `experiments/late-successor`.
The expected failure passed, and `two_rollbacks_to_the_days_before_a_late_successor_came_wait_for_it` forked. The two runs have the same disks, so no rule in the survey can tell them apart.
A second signed version, once the newcomer has caught up, would. That makes every replacement need the key twice, and was not built.
