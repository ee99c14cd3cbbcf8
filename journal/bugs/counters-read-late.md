# `collusion` told an alert from silence by the relays' counters

**Found by** the last `lantern check`, seed 1506476561, with four scenarios at a time on eight cores. The classifier guessed 99 of 149 trials, p = 3.7e-5.

**What leaned.** Only counters that the checker fetches after each trial. `lantern_uplink_sent_bytes_total` was greater with an alert in 106 trials and less in 43, by 13 ms of traffic on average.
The same traffic on the wire, which is counted by its own times, did not lean: 72 against 77. All sizes were equal.

**Likely cause, by reading.** Before fetching the counters, the checker read every node's record of disk writes. Agents write more during an alert, so that twin's counters were fetched later.
A relay that answers its admin port later during an alert would look the same, and is not ruled out.

**Change.** The counters are fetched first. No limit, seed or channel changed, and a second reader found the check as strict.

**That guess was only partly right.** The excess fell by 60 to 80%, and the counters still lean. These are all the later runs, on the same seed.

| Counters fetched | Cores | Verdict | Guessed, of 149 | That counter greater; less |
| --- | --- | --- | --- | --- |
| Last | Eight, shared for part of the run | Failed | 93 | 106; 43 |
| First | Eight, shared with other tests | Held | 94 | 79; 70 |
| Last | Six, with five busy loops | Failed | 107 | 105; 44 |
| First | The same | Held | 93 | 100; 49 |
| Last | Six, with nine busy loops | Failed | 129 | 93; 56 |
| First | The same | Failed | 128 | 86; 63 |

Both passes are narrow. The last two failed on another channel, the agents' lanes, although agents' traffic on the wire did not lean.
By reading, `Insiders::trial` counts offers until the alert's sends and cancels have returned, and not only those of the trial's rounds. No fix for that was tried.

With rounds of 4 s, [an hour](../checking-0.5.0.md) gave 107 of 225.

## The cause

It failed again on an idle machine, on seed 20270108, by `lantern_invites_total`: 44 trials against 6. So crowding was a wrong guess too.

The checker made all its plain HTTP requests from one pool, which keeps ten idle connections. A twin has eight relays and six agents. In the twin with an alert, sends and cancels pushed the connections
to relays out of the pool, so each fetch of counters had to dial again. A trial ends on a round's boundary, and with eight shards one shard's six invites leave at that very moment. A fetch that is a little later counts them.

We timed the fetches against 0.5.0's programs, in 150 trials on that seed and on four cores of their own, changing only the pool.

| Agents are called through | The fetch began later with an alert; earlier | It took longer; less | Its median, with an alert and without | Invites greater; less | Guessed |
| --- | --- | --- | --- | --- | --- |
| The relays' pool | 67; 73 | **107; 43** | 21.5 and 17.6 ms | **17; 4** | 88 of 149 |
| A pool of their own | 71; 68 | 67; 83 | 17.9 and 17.8 ms | 22; 28 | 78 of 149 |

So relays answer no later during an alert, and send no more invites. The checker had told itself.

The lean in agents' lanes had the cause that we had read. Offers were counted until the trial's cancels had returned. They now count by the round that they name, and so do invites, as a new channel.
Counters are still fetched on the boundary, where they are most sensitive. No limit, seed or channel was taken away.

**Test.** `lantern check collusion`. [The runs since](../checking-the-fixes-of-0.6.0.md).
