# K14, K17: six replicas

**Found by** models that reviewed replication. With five, a liar and a partition forked a shard, and three of five waited for ever after one rebooted.

## The argument, and three holes in it

Two majorities of six share two replicas, of whom one is honest. A committed entry is on three of a returning replica's five peers, so any three of them show it.

| Hole | Fix | Test that fails without it |
| --- | --- | --- |
| The commit was not synced. A replica that had signed, and was restarted, could be told another page and sign that too | The commit is synced before the confirmation | `a_replica_that_restarts_signs_no_second_page` |
| Rival pages may name different versions, whose majorities share only the liar | Only four replicas of the page before settle a page, with no way out after 2 s. So the old voters stay until a page names the new ones | `a_newcomer_does_not_make_a_second_majority`, `a_replaced_relay_stays_until_a_page_names_its_successor` |
| The survey allowed a minority to be silent or bad, which is two of six | It allows anything short of a majority, which is three | `four_go_on_after_one_of_them_reboots` |

The old checker would have missed the first: a liar that keeps its own signature holds a certificate that no honest replica ever sees. The new tests count the signatures that it could have heard.

A replica whose disk is lost forgets its confirmation, and the three peers that it surveys may be the liar and the two who never saw the page. That takes a second fault, and closing it would bring back the wait.

## Cost

| What | Five | Six |
| --- | --- | --- |
| Disk, and replicas' traffic | | A fifth more |
| Syncs a round | 2 | 3, and the new one is on the way to a page |
| A page's certificate | 134 bytes | 168 |
| The pace that fits a new city | 22 | 21 |
| Trips to a page with two down | 6 | 5 |
| A shard is down, if each relay is with chance p | 10p³ | 20p³ |

`fed rebalance` lowers the pace with the sixth replica if it no longer fits: a simulated city that kept 22 was slow with its backlog. Two tests that passed with five failed narrowly with six:
[late pages after all relays restart](bugs/late-after-all-restart.md) and [a dawdling helper](bugs/dawdling-helper.md). A split into three and three stops a shard. Releases before 0.5.0 refuse a directory with six, so `fed rebalance` asks first in a federation that one of them founded, and takes that step last.

## Tests that were held to five

| Test | With six |
| --- | --- |
| A fork and its repair, on real processes | It has a twin in which two replicas lie, since one cannot fork six |
| A dawdling helper, and the scripted and random lies | They run with both |
| A log from before committees | None can exist: the releases that wrote such logs had no sixth replica |
| Strangers and bad frames at a relay | It needs a relay that lacks a shard, and has no fault of replication |

## What is forced with fewer

Take 2f + 1 replicas, of which any f + 1 must be able to publish. Split them into one, L, and two sets A and B of f.

**A fork.** Cut A off from everyone but L. A cannot tell this from a run in which L is honest and all others are dead, so it signs what L gives it. The same holds for B. L gives each another page, and has two
certificates. No witness helps, since the promise lets a majority publish without one.

**The wait.** A and L commit a page while B is cut off. A dies, and L restarts with its disk as it was before. L and B cannot tell this from a plain reboot with A dead and no such page. If they go on, the page's
number is used again. Pages that they hold are served meanwhile (`a_page_that_was_served_outlasts_a_power_cut_while_the_gate_is_shut`).

Four replicas would close both for four or five cooperatives, but only one could then be down. `fork-by-a-liar` and `reboot-with-two-down` stay open for five or fewer.

**Later,** [four and two](even-shards.md) closed both for every number of cooperatives but three.
