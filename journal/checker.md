# Checking from outside

The promises are about what clients see, so the checker sees only that. This entry has the choices behind
[docs/promises.md](../docs/promises.md). Figures are measured on a shared 32-core machine, with its load average given.

## Faults without root and without a switch in the product

| Option | Outcome |
| --- | --- |
| Network namespaces, `dm-flakey`, a FUSE disk | Not built: they need root or a mount. |
| Fault hooks behind a feature | Not built: the binary checked would not be the one shipped. |
| A proxy for each pair of relays, through `--peer-address` | Used by `lantern replay`. It misses agents and phones, which dial the directory's addresses. |
| A preloaded library | Chosen. 150 lines of C. |

The library rebinds each connection's source to `127.NODE.PORT`, so one listener knows both ends of every link with no
preamble, and non-blocking connects still work. For power loss it journals how to undo each write. A sync counts only once it
has returned, and covers only what was journalled before it began.

A power loss at a random moment would seldom fall between a write and its sync, so syncs are slowed to 300 ms first. One loss of
a whole mesh then undid 477 to 910 writes. The control for this is a disk that ignores syncs: saved alerts are lost, and the judge says so.

The first old-disk fault restored a copy. A replica recognises a copy by a file's change time, so that fault never reached the
survey that it was meant to test. `old-image` rewinds the same files in place, and erases the runtime folder.

## When 10 s is owed

A judge that asked the relays whether they had a majority would excuse any stall that they owned up to. So the windows come from the
checker's own list of faults. Faults last 13 s, since with 10 s or less a phone could pass by waiting.

## Telling two workloads apart

| Design | Problem |
| --- | --- |
| Two runs, one after the other | The machine's load differs between them, and a classifier learns that. |
| Two meshes at once, a workload each | It learns which mesh is which: leaders and phones settle differently. |
| Two meshes at once, and a coin for each trial | Chosen. The classifier learns only from earlier trials, so its score is binomial under any noise. |

The first two were rejected on paper. The classifier alone was too weak: on made-up data with one leaking channel among 200 and 30 trials, it
spent too many trials learning and missed. A sign test on each feature, corrected for their number, catches that case, so both are used.

Sizes between relays are not constant: Raft's indexes and terms are variable-length integers, and a catch-up sends what is missing. Demanding
equal sets of sizes would fail on an election in one twin. The rule is instead about sizes that recur. In 150 trials at the baseline, an
agent's offers had one size (2,208 bytes), invites one (146) and a phone's pages one (3,352). Receipts grew by a byte at page 128 in both twins.

A delay of 2 ms in a busy agent's records was guessed in 39 of 39 and 38 of 39 trials at load 37. No smaller leak was tried.

The first version did not check that the trials' alerts were published at all. Two silent meshes would have passed, so that is now a rule.

| Run, ε = 0 | Trials of each pairing | Load | Right guesses, over the six pairings |
| --- | --- | --- | --- |
| `privacy --relays 48 --minutes 10 --seed 7` | 50 | 30 to 400 | 21 to 30 of 49 |
| `privacy --minutes 20 --seed 10` | 100 | 20 to 400 | 40 to 56 of 99 |
| `privacy --relays 48 --minutes 10 --seed 3503568317` | 50 | 18 to 70 | 21 to 25 of 49 |
| `privacy --relays 48 --minutes 60 --seed 1942956119`, on d001cd1 | 300 | 9 to 750 | 142 to 156 of 299 |

All had a roster of 600,000, and no feature leaned. The hour's relays kept their files in memory, so their syncs were free. A quiet machine would show smaller
leaks. Five minutes on 48 relays, alone on eight cores, showed none either.

## Where the check had gone soft

A second reading of every change to the checker found three that asked less of the product, none of which said so.

| Change | What it let through | Now |
| --- | --- | --- |
| Light readers were taken out of all shared alerts, and got an eighth of the lone ones, in a commit about the Python reader | Every miss that a second column causes. The docs said that they were held to 10 s "all the same" | They are in some shared alerts again, and the docs give their load. The first load, several alerts a second, outruns any reader with a fixed rate, so it is not restored |
| The observer took only heads that said "current", and pulled pages only after such a head | Whatever a cut-off or recovering replica served, which is when a wrong page is likeliest | It pulls from any replica that answers, and rereads one that was away |
| The corrupt disk kept its runtime folder | Corruption that is found after a reboot | `corrupt-after-reboot` |

The wait for a slow phone at the end grew from 30 to 90 s. That only moves a miss from "lost" to "late", and both fail.

One rule had always been softer than the docs. Any killed replica was excused until three peers ran, though a relay with its runtime
folder is promised to rejoin at once. `restart-with-two-down` holds it to that.

## Changes to the directory as faults

A new pace, a revocation and a replaced relay had been tested only on an idle mesh. They could have been one more scenario, or faults
like the others. As faults they pair with every other fault for nothing, so that was chosen. The cost is that the record needs relays that
stay the same: a successor takes the old relay's address and its **seat** in the record. A replaced relay that runs on is therefore left to the
replica's simulation. We expected these to find bugs. They found none: 36 chosen pairs passed at the first try, at loads of 95 to 860.

`--upgrade-from` cost a symbolic link. Processes start through it, and it is repointed once all are up, so every fault that restarts
something also upgrades it.

## Thin uplinks, where the checker got in its own way

With relays told of 0.1 Mbit/s, half of all saved notifications were "never shown". They were on every replica's disk. The observer alone reads 0.09 Mbit/s of
each relay, and the last pull gave up after 3 s of 503s. At 1 Mbit/s that pull took minutes while the mesh went on, so the replicas read first looked behind. The
pull now takes all heads first, keeps the limit of 15 pages, and waits longer only for the pages of a relay that was told its uplink.

The twins passed on thin uplinks twice, and showed nothing: four phones never lowered the pace. With four phones for each relay, pages moved
between 2 and 4 columns.

Then the greedy observer found a real fault. After all relays restarted, its rereads filled the queue for pulls, and phones that lacked a single page were
refused for up to 16 s. A first fix did not cure that seed, and a second did.

## The runs for release 0.2.0

Every run is listed, failures in bold. Seeds were drawn at random, and repeated only after a fix. "Shared" is the 32-core machine, and "alone" one of 8 cores. A whole
check includes the controls, which were caught every time. After e29715a only the code for stated uplinks changed.

| `lantern check` | Commit | Seed | Machine | Outcome |
| --- | --- | --- | --- | --- |
| Whole | 14688e9 | 4232650719 | Shared | Held |
| The new faults alone, and then in 36 pairs | 14688e9 | not kept | Shared | Held |
| `privacy --relays 48` | 14688e9 | 2776776811 | Shared | **Did not finish**: the machine ran out of threads |
| `faults overload --epsilon 32` | 893279a | 3316014897 | Shared | Held |
| Ten faults, `--upgrade-from` 0.1.0 | 893279a | not kept | Shared | Held |
| `--reads light` | b3d0dfa | 746687269 | Shared | **40 of 334 late** under faults |
| Whole; `privacy --relays 48`; `faults --upgrade-from` | d1b6a9a | 3266730207; 1885463408; 4035378806 | Alone | Held |
| `faults --minutes 10`, twice | d1b6a9a | 1572624206, 2102769610 | Alone | Held |
| `faults overload --epsilon 32 --reads light` | d1b6a9a | 2903324627 | Alone | **50 of 332 late** |
| `privacy faults --uplink-mbit 0.1`; `faults --uplink-mbit 1` | d1b6a9a | 1103361640; 3316164814 | Alone | **Broke promises 1 and 2; broke 2**, by the checker's own reading, as above |
| `privacy --uplink-mbit 0.13` | d1b6a9a | 3385170293 | Alone | Held, and showed nothing |
| `privacy faults --uplink-mbit 1` | a6269cb | 3546170012 | Shared | **One alert 0.4 s late.** A try just before **did not start**: two parts wrote one key file |
| Whole | e29715a | 3001272343 | Shared | Held |
| Whole; `faults --uplink-mbit 1` | edadb28 | 1219818922; 3546170012 | Shared | Held |
| `--epsilon 32`; `privacy --relays 48`; `faults --upgrade-from` | edadb28 | 4043327574; 1432672662; 486029412 | Alone | Held |
| `--reads light`; the same with `--epsilon 32` | edadb28 | 3457554771; 2895016261 | Alone | **35 of 335 late; 14 of 343.** All else held |
| `privacy faults --uplink-mbit 1` | edadb28 | 992785868 | Alone | **No verdict.** We stopped it after nine minutes with one mesh still running. Another had ended in an error, below |
| Whole; `privacy faults --uplink-mbit 1`; `stolen-laptop+stolen-laptop` | 0d5c34d, with the change below | 2967996293; 992785868; not kept | Shared | Held. Without the change, the last **did not finish** |

Seed 992785868 paired `stolen-laptop` with itself. A store whose device has never been listed restores to a request with no name, which `lantern fed` refuses. That is a small
fault of the product, and it stands. Replacing a device that is not revoked now does nothing, like any other action that makes no sense.

### The citywide alert on one machine

48 relays and 2,000 live phones. Five relays, three of them of one shard, are killed from 21 s to 56 s. For 15 s each, one is wiped, one rolled back, one paused and two cut off. Waits are
in seconds, and for light reads they are the live phones'. [Separate machines](separate-machines-0.2.0.md) have their own entry.

| ε, reads | Commit | Seed | Load | p50 | p99 | Lone p99 | Longest from saved to shown | Past the 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0, whole | e29715a | 15901196 | 56 to 745 | 26.3 | 81.0 | 12.9 | 4.8 | 0 |
| 1, whole | e29715a | 8707939 | 277 to 687 | 40.6 | 89.6 | 14.5 | 4.5 | 0 |
| 0, light | e29715a | 7280903 | 204 to 255 | 34.8 | 78.9 | 11.7 | 26.5 | **11** of 2,104 |
| 1, light | e29715a | 11160324 | 57 to 190 | 36.8 | 81.6 | 7.5 | 32.9 | **25** of 2,138 |
| 0, whole | edadb28 | 7294771 | 78 to 120 | **167.4** | **200.4** | **166.2** | 0.04 | 0 |
| 1, whole | edadb28 | 7564447 | 49 to 112 | 29.2 | 73.7 | 4.2 | 4.8 | 0 |
| 0, whole | 0d5c34d | 15503067 | 4 to 23 | 23.9 | 68.1 | 29.7 | 4.3 | 0 |

All 600,200 were saved and shown once in each. A lone alert into the stopped shard waits for it. The fifth run shared the machine with a build and other meshes, and saved almost nothing for 130 s, lone alerts included, though
few rounds were lost. No promise bounds the time to be saved. We did not find out whether the 300 agents in one process were signing too slowly or offering too late.

## Fuzzing on a stable compiler

`cargo fuzz` works on stable with `--sanitizer none`. Random bytes never get past a tag or a signature, so `columns` XORs its input over
genuine columns, and `directory` edits valid JSON and signs it again. `replica_files` stops at the checksums.

## The Python reader

It was written from the docs, and verified pages and alerts from a running mesh at the first try, so it found no gap in them. The model that wrote it
had read the Rust of the earlier record and page formats, but not of the present ones.

## Rules of the check in release 0.6.0

- Members without a phone process are read by the phone's library at the end. A notification counts as saved when its agent reports the whole alert saved, which is exact for alerts to one member.
- Each fault is aimed at a live phone's shard, between an offer and its receipt. One on several replicas takes as many as may be down. Every cluster passes midnight, when secrets change.
- In twin clusters a relay is killed, paused or cut off in one trial of 19, or in one of 5 if rounds take 2 s or more. They run last, since noise hides leaks.
