# Checking release 0.4.0 against its promises

A model that wrote none of the product listed the promises afresh, read this release's changes to the checker, and ran it on new seeds.
The release is not final, so [some checks are still to be run](#not-run).

## What is promised, and what checks it

Capitalised names are the judge's rules (`testbed/judge/src/rule.rs`). The rest are tests.

| Promise or invariant | Checked by | Not checked |
| --- | --- | --- |
| 1. Saved is never lost, and arrives in 10 s | Shown, Once, Timely, Kept, under faults and `skipped-receipts`; `testbed/city` for full uplinks | A phone's backlog after an absence is outside the 10 s, and no rule bounds it |
| 2. One order, on every relay; cursors go forward | Agreed, Authentic, Unbroken, Whole, Followed, Forward, Detected, Calm | A replay reads no follower |
| A node with an old or empty disk catches up first | CaughtUp; the replica's simulation, with the gate taken out as its control | A follower's `current`, on real processes |
| 3. Nothing is accepted without the organizer's proof | Genuine, Asked, on forged pages; `notification`'s attacks | |
| 4. Traffic stays within the budget | PageSizes, Sizes, Timing, Audit | The audit gives a lower bound only |
| 5. Overload is refused, and nothing accepted is dropped | Settled, Refused, Running, Bounded, Fair, Lone, Shed, Flowing | |
| 6. No relay learns who notified whom or when | Sizes and Timing, for twin meshes and an altered relay; Wary | Two seats of a committee, and full pages, which do leak |
| No relay knows which bytes are real | Clean; `relay/tests/trust.rs`; `committee`'s secrecy tests | |
| Real and cover share one fate | Twin meshes, of which one trial in 20 has a fault; the simulation's `twins` and `faults` | |
| Nothing visible depends on real traffic | Sizes, Timing; `link`'s `packets_do_not_depend_on_what_messages_hold` | Leaks below the machine's noise |
| A phone does nothing visible for its own alert | Twin meshes; `phone`'s two `see_the_same` tests and `tests/timing` | Apps |
| A relay can only remove load | The simulation's `timetables`, `breaks` and `twins`; Wary, on one real agent | |
| Pages look random, and no column comes twice | Random, Wary; the simulation's `altered` and `review` | |
| Each notification uses up its own key | Random would see a repeat; forged replays; `notification`'s tests | The proof's soundness rests on argument |
| privacy.md's claim and nine rules | The tests in [its own table](../docs/privacy.md#how-it-is-tested) | On real processes, seats' messages to each other are never altered |
| threat-model.md: one liar's harm is bounded and reported | The replica's simulations of lies and forks; the simulation's `unreported` | A liar that floods its peers. The advantages are measured by an example, and no test holds them |
| threat-model.md: stolen devices | The `stolen-laptop` and `replace-relay` faults; `stolen_phone_opens_no_page_of_an_earlier_day` | Erasure from the medium |
| replication.md: disks, clocks, replacement, retention, repair | The faults; the replica's simulation | Retention and repair are not in `lantern check` |
| replication.md: followers verify, report forks and obey repairs | `feed`'s follower tests | |
| http.md: routes, statuses, feeds and limits | `serve/tests`, `feed`'s dispatcher tests, Shed | |
| http.md: no session tickets | A test in `link/src/tls.rs`, which is new | |
| links.md: once and in order, bounded queues, pinned keys, no answer to strangers, threefold amplification at most | `link`'s session tests and `tests/`; `udp-blocked`, `udp-lossy`, `--lossy` | Fairness to TCP is a benchmark |
| phone-library.md: exactly once across crashes, failing over, backlog order, clocks, two copies, shared pools | `phone`'s tests; `phones-in-mid-page`, `phones-away`, `backlog` | Kotlin and Swift |

## Where the docs promise less than the design

| The design | The docs | Our view |
| --- | --- | --- |
| A subscriber who pulls has a saved notification within 10 s | Not for a backlog | The design allows this, if the promise says so |
| The same | Nor, after her return, for an alert that began over three pages earlier, when over a third of the phones return, or beside a greedy client | **Narrower** |
| The same | Nor when a phone's link cannot carry the pace, and not surely when all relays restart at once | **Narrower** |
| The same | Nor for light readers in a burst, or with a text of over three columns | **Narrower.** The member chooses light reads, and the judge still holds them to 10 s |
| The same | A relay that lags on purpose can add 30 s just after the network was full (phone-library.md) | **Narrower** |
| What is saved is never lost; each bucket has one order; cursors only go forward | One liar with the network on its side can fork a shard, and a repair takes cursors back | **Narrower**, though the design's promises name no liar. Agents send what a repair voids again |
| Every relay serves the order | A follower serves the last 160 pages | As designed |
| A phone does nothing visible for its own alert | Unless its scanning falls half a second behind at a stop, or 4,096 pages behind | **Narrower**, in conditions that no test on real processes reaches |
| No relay operator learns who notified whom | Two seats of a committee do, and full pages show | The design lists both |
| The same | The two replicas that a light reader asks do, together | The design does not list it. It needs two relays |
| Pages are full above 14 honest columns, and an alert has a try in each of its first 8 rounds | 16 and 16 | Mechanism: pages have 22 columns, and windows of an eighth first exceed one round at 16 |

## Was the checker weakened?

Since release 0.3.0, no rule or limit of the judge was loosened.

| Change | Finding |
| --- | --- |
| `shares.rs` and `altered.rs`, for offers in three pieces | As strong. A helper's seat is given all three pieces, and the leader's none, as in the protocol. The control still unmasks and wins, so the decoding is right |
| `rogue.rs`: one kind of garbage swaps in another offer's pieces | As strong. It does not offer three pieces that match their hashes and disagree; `committee`'s tests do |
| `impostors.rs`: after lost pages, real columns must come three rounds apart | A different promise, since an agent now offers in every round by design. It allows four in ten rounds, as before. Timetables' growth beyond that is tested only in the simulation |
| `twins.rs`: the long roster makes no keys | Stronger: its silence is now silent |
| `fed status --relays` after a new directory | The same check. The plain command now also judges organizers |
| A replay's `silence` counts as a crash | Right, as the relay is killed. It excuses lateness only without a majority |
| Links on QUIC | Twins see every datagram. Relays listen only behind the proxy, and a trial with no UDP from an agent or between relays fails the run |
| Followers are asked for their newest page when the load ends | As strong: see below. A second model read it and agreed |
| The checker's HTTP client allows 5 s for each step of a request, and not for the whole | Slightly more patient in reading logs. No limit of the judge rests on it |
| Trials fill `--minutes` | The default run is the same. An hour of twins has 225 trials of each pairing, where `--minutes 60` ran 300 in 80 minutes |

It had fallen behind the product in seven places, which are mended.

- **Followers were never read**, although most phones now read one. Their pages now count for Agreed, Authentic and Kept, and Followed requires each to end level.
- **Page sizes were excused on short uplinks**, which no longer shrink pages. The excuse is gone.
- **The check blinded itself.** All scenarios at once drove eight idle cores to a load of 185, and `control-leaky` was missed: its best timing leaned the right way in 29 trials of 40.
  Beside `privacy` alone it was 38 of 40. Those two now run after the rest, which nearly doubles the check's time.
- **A scenario could fail to start**, with "address already in use". A program that another thread was starting held a port's UDP probe until its exec. A test reproduced that at once.
- **No list under the faults was long enough for a bundle.** Forty members in eight buckets never needed one. A third of the lists now take in a whole bucket.
- **`altered` ran six relays**, whatever `--relays` said.
- **No fuzz target reached a bundle, a voucher or 0.3.0's log.** `lists` is new, and `replica_files` has the third header.

### Followers that seemed to lag

With `--uplink-mbit 2`, Followed failed in the one cluster whose last fault restarted every relay. One thread reads each relay, and it was rereading five logs from page 0, as backlog.
Either the followers were behind, or only that thread was. The observer now also asks each follower for its newest page, once, on a new connection, at the moment when the load ends.
So a follower gets no more time than before, and the rule and its 15 pages are the same. One record then holds both views:

| Run | Followers over 15 pages behind, by the thread; the worst | Asked directly; the worst |
| --- | --- | --- |
| `--uplink-mbit 2 faults`, the same seed and cluster | 7 of 24; 24 pages | None; 3 |
| `--uplink-mbit 1 kill-leader` | 3 of 24; 34 pages | None; 2 |

The checker was wrong. It was also the checker that stalled at 1 Mbit/s. The mesh takes 0.85, shards ran at the full pace, relays were 5 to 32% full, and no phone was late.
But reading every log as backlog took five minutes after one fault. At 0.5 Mbit/s the mesh alone overfills the link. `fed status` said "1500% full", while `relay status` said that all was well. It now names the cause.

### The bundle that was saved and never shown

A replay at full size lost 12 notifications through [a fault in bundles](bundles.md#a-bundle-that-was-saved-and-never-shown), which the check had not found.
It needs a bundle whose receipt comes, a head that is never published, and a voucher that is published while the agent believes it lost. Each try below ran on a build with the mend taken out.

| What was done to the agents | Lost | Why |
| --- | --- | --- |
| Paused, cut off, or deaf for a round or two | 0 | No list made a bundle, and every receipt came in the end |
| Long lists. One offer in 19 reaches no seat, and that round's receipt is withheld, so she skips to the newest | 0 of 25,674, and 0 of 9,067 on a starved machine | Receipts come in order, so she never hears of a bundle that went after the head |
| That receipt and the next come three rounds late, and the third is withheld | 0 of 22,414 | The late receipt says that the head was passed over, so she offers the same bytes again, and they are published |
| **Her next four offers are lost too**, and a third of the lists are merged | **120 of 15,082** | This is `skipped-receipts` |

With the mend, the same checker and seed lost none of 12,295. Relays, pages and readers are real; only the agents' links are meddled with.

## Verdicts

Every run is listed, and failures are in bold. Each had 8 relays and a machine of eight virtual cores, unless said. "Timed" counts the notifications of live phones.

### On c1687a4

The newest code that was checked: a release build, with each run alone on its machine.

| `lantern check` | Seed | Shown; timed | Verdict |
| --- | --- | --- | --- |
| Whole | 940301 | 64,557; 8,489 | All six held, and all five controls were caught. The twins' classifier guessed 8 to 15 of 24, and the altered relay 37 of 74 and 34 of 73. The audit showed ε ≥ 0.13, of 1 |
| `--lossy faults` | 940302 | 62,433; 11,703 | Held |
| `--epsilon 32 faults overload` | 940304 | 25,453; 4,487 | Held |
| `--reads light faults overload privacy` | 940303 | 56,110; 324 | **Broke promise 1**: 4 were late, by up to 9.5 s. Two had 1,500 bytes, and two were sent to long lists and came with other alerts. All else held |

With light reads the classifier told merged texts from silence in 20 trials of 24. Luck gives that once in 1,300 comparisons, and the rule's limit is once in 2,000.
So we ran `--reads light privacy` twice more, on seeds 940305 and 940306. Both held, and that comparison gave 13 and 14 of 24. We take the first for luck, among some 50 comparisons in this check.

The upgrade from 0.3.0 and the old stores passed again, as below. The fuzz targets for lists, columns, pages, light reads and directories ran ten minutes more, with no finding.

### On a28d04d

This differs by a bundle's tags and the order of light fetches. It was run in the same way.

| `lantern check` | Seed | Shown; timed | Verdict |
| --- | --- | --- | --- |
| Whole | 930201 | 69,563; 9,064 | All six held, and all five controls were caught. **One cluster of the four with faults did not start**, for a port. The twins' classifier guessed 10 to 14 of 24, and the altered relay 36 and 39 of 74 |
| `--lossy faults` | 930202 | 73,596; 13,338 | Held |
| `--epsilon 32 faults overload privacy` | 930204 | 29,392; 5,112 | Held |
| `--selection rota faults`, and six chosen faults of clocks and the pace | 930205 | 75,223; 13,108 | Held |
| `--reads light faults overload` | 930203 | 48,527; 321 | **Broke promise 1**: 10 were late, by up to 33 s. All else held |
| `--minutes 15 --relays 48 --trial-round-ms 2000 altered` | 930206 | | Held: 26 and 30 of 55 guessed |

- **The port** was taken by another process's UDP socket, on a machine whose ephemeral ports start at 16,384. The testbed now reserves ports below that.
- **Of the late light alerts**, five had 1,500 bytes, and three came with others. The last two were short, and were shown together 20 s after they were saved, with no alert before them.
  The cluster had just delivered its audience keys, so we guess that the phone was still fetching those. We did not prove it.
- **The upgrade.** `crates/cli/tests/stores/upgrade` took a running 0.3.0 federation through the changelog's four steps. Alerts were queued across the first and the last, and one phone was away throughout. All 610 notifications were shown, once each.
- **Old stores.** The archives of 0.1.0, 0.2.0 and 0.3.0 opened and carried on, from a crash and from a backup.
- **Fuzzing.** Each of the 19 targets ran for ten minutes on a shared machine, with no finding. Ten saw over a million inputs. `replica_shard` saw only 2,395, and `committee` 30,938.
  An earlier run of `committee` stopped at the target's own guard, which allowed 128 messages in a round. No target alters a link's note under its key, an agent's stores, or a relay's list of contacts.

**A replay across machines** had 48 relays, 240,000 live phones and three surges: healthy, with five relays silent, and with a third of the phones returning after 60 s while one was silent.
None of 1,800,900 notifications was lost, doubled, altered or left pending, each bucket had one order, and pages had one size. A replay cannot judge promise 6.

| Phones | Notifications | Over 10 s | The slowest |
| --- | --- | --- | --- |
| Online throughout | 647,602 | 0 | 4.7 s |
| Returned; saved while they were away | 44,754 | **29,553**, which the design allows | 66 s from the return |
| Returned; saved after that | 36,125 | **170** | 23 s |

All 170 were saved within 6 s of the return. For 59 of them, the alert's first record in that bucket was saved over 4 s before it, which may be the documented case of a long alert.
The record does not explain the other 111, since it cannot say in which page a text was. **So promise 1 still does not hold in full for a crowd that returns.**

### On the way there

| `lantern check` | Commit | Seed | Verdict |
| --- | --- | --- | --- |
| `--lossy faults`, on 32 shared cores at loads of 110 to 310 | 626b497 | 920101 | **Broke 2 and 5**: two replicas stayed out of their shards. One alert was shown to all 49 and never saved |
| `--uplink-mbit 1 kill-leader`, with the old observer; with the new | 626b497; 71ac86d | 920108 | **Broke Followed**; held |
| `--uplink-mbit 0.5 kill-leader` | 626b497 | 920109 | **Stopped by us** after nine minutes of reading logs |
| `--uplink-mbit 2`, nine chosen faults; `faults` | 626b497 with the new observer; 71ac86d | 920102; 710438 | Held; held |
| `--lossy faults`, at a load of up to 155 | 71ac86d | 920111 | **Broke 1**: one alert was 97 ms late |
| `skipped-receipts`, in its last two forms | Mended builds | 920107, twice; 920110 | Held |
| `--relays 48`: `altered` and `privacy` at 500 ms, `privacy` at 2,000 ms | Before 71ac86d | 920104 | **Did not start**, for lack of cores. `altered` at 2,000 ms ran, and was stopped once we had its cost |
| `faults impostors` | About 71ac86d | 639975285 | **Broke 4**: four pages had the size of the version before |
| Whole | 528e721 | 920112 | **Broke 5**: 281 notifications stayed pending. All controls were caught |
| `clocks-a-day-ahead`, repeated, on a rota; with a committee | 528e721 and 626b497 | 920121, 920122 | **Broke 5** in four runs of four; held in four |
| `--selection rota faults` | 528e721 | 920130 | Held. Its clocks went ahead only after a change to a committee |
| `--epsilon 32 --reads light faults` | 528e721 | 920131 | **Broke 1**: 13 of 273 were late. The seven that we looked at were long texts or came with others |

They found four faults in the product, which are mended. The first took a starved machine, and the last two a rota, which no earlier check had run as a whole.

| Fault | How it showed |
| --- | --- |
| A replica that was passed over could stay out of its shard for ten minutes | It stopped at one page while its peers went on, and said that there was no majority. Its peers ignored its higher term |
| Under a budget, a phone on a follower that was cut off waited 12 s before it asked the replicas | The gap was exactly three resting rounds, a round's lag and 4 s, though pages came in every round |
| On a rota, an agent and a leader whose clocks were both a day ahead left her columns waiting for tomorrow's receipt | An urgent alert was never saved or shown |
| A rota's round that a new directory overtook was published under the new version, with the old size | One page in each of four buckets. Only a public event decided it, so nothing leaked |

The alert that was shown and never saved was 460 s old, so its tries were a minute apart, and the checker gives up after 45 s without progress. We did not prove that it would have been saved, and left the limit as it is.

### Before the processor's time was cut

These ran on idle machines, up to a79a246.

| Run | Commit | Seed | Shown; timed | Verdict |
| --- | --- | --- | --- | --- |
| Whole | 2026c63 | 710431 | 67,867; 10,966 | **Broke promise 5**: 49 notifications stayed pending. **Missed `control-leaky`** |
| `--lossy faults` | 2026c63 | 710432 | 58,891; 11,566 | Three meshes held. **One did not start**, for the port |
| `privacy control-leaky` | f9c4cb3 | 710434 | | Held, and caught |
| Six wrong-clock faults, two with the agent restarted | f9c4cb3 | 710435 | | Held: all 5,058 notifications settled |
| `--epsilon 32 --reads light faults overload` | f9c4cb3 | 710433 | 34,077; 288 | **Broke promise 1**: two were late, by 5 ms and 14.6 s |
| 13 episodes of the new faults on agents | a24001a | 710436 | 6,696 | Held |
| An eighth of the city, to groups, with two relays silent | a24001a | | 75,300; 361 | Held |
| The same to lists, with five of the eight dead for good | a24001a | | 44,436; 73 | What was saved was shown. The rest stayed pending, as it must with no majority |
| `--uplink-mbit 1 faults`, with `--lossy`; without | a24001a | 710437; 710438 | | **Stopped by us**, with three meshes and one making no progress |
| `--uplink-mbit 2 faults` | a24001a | 710438 | 67,234; 13,085 | **Broke Followed** in one mesh, 13 cases of 24. All else held, page sizes too |
| All but the twins | a79a246 | 820551 | 63,601; 10,507 | Held, with 69,761 pages compared and 290 checks of a restarted replica. Four controls of four were caught |
| `privacy control-leaky` | a79a246 | 820551 | | All eight comparisons held. The control was caught |
| `--lossy faults` | a79a246 | 820552 | | **No verdict.** Our time ran out after nine minutes, with two meshes done and two past their last fault |

Commits f9c4cb3 and a24001a had the changes to the checker that existed by then.

**The pending alerts** were both sent while their agent's clock was a day behind. Their timetables then seemed a day old, with a try in four minutes, and another urgent alert waited 252 s.
Commit cbf0368 had already corrected the send time by receipts. By our reading of the code, an agent that has had no receipt since it started still has the fault. That has since been mended.

**The late light alerts** were not from load. Both texts had 1,500 bytes, and a light reader fetches one column in 2.5 s. The manual had excused only bursts, and now names long texts too. The rule is unchanged, so that check can fail.

The runs at 1 and 2 Mbit/s are [explained above](#followers-that-seemed-to-lag).

#### Replays across machines

`lantern check --replay`, on runs of builds before a79a246, but for the last, which followed it. A replay cannot judge promise 6. In all of them no notification was doubled, altered or unasked, and each bucket had one order.

| Run | Notifications | Verdict |
| --- | --- | --- |
| 601,000 live phones; three surges: healthy, five relays silent, a third returning after 60 s | 1,800,900 | Nothing lost. **96,330 late**, all on phones that had been away. On the others, none of 1,201,050 took over 8.0 s |
| 192,000 phones; small packets, five silent | 1,200,600 | **12 were called saved and never shown.** 17 were pending when the run ended |
| Standing groups, five silent | 1,200,600 | Held, but for 5 that were shown and not yet saved when the run ended |
| A budget, five silent | 600,300 | Held. The slowest took 8.4 s |
| One sender; 12 relays; uneven uplinks | 600,100; 150,100; 150,100 | Held |
| 24 relays | 150,100 | Nothing lost or late. **49,625 pending** at the end, 49,503 of them from one machine of agents that had 11 to 17% idle even before the surge |
| The three surges again, with 590,984 phones' records | 1,800,900 | One machine of phones was lost, so the judge calls 29,916 missing and 20 logs empty. The missing belong to 9,910 members with no alert on record at all, which fits that machine's 10,016 phones, and it read those logs. Every other member got all of hers. **94,312 late**, all on phones that had been away. On the others, none of 1,178,691 took over 4.8 s |

Of the 96,330, 92,904 were saved while the phone was away, and came up to 83 s after its return. The other 3,426 were saved after it. For 3,283 of those the alert had begun to appear in the bucket during the absence.
For the last 143 it began within 5 s of the return. Their texts may have been in earlier pages, or their phones may have queued for a handshake; the record cannot say. In the last run 4,947 that were saved after the return were late, and 241 of those began after it. So promise 1, as first written, does not hold for a crowd that returns.

The 12 lost were [the fault in bundles](#the-bundle-that-was-saved-and-never-shown), which a79a246 mends.

## Not run

The twins on 48 relays, or with a stated uplink; an hour of anything; `--upgrade-from`; a replay with a budget or light reads; and, on c1687a4, a rota, 48 relays or any replay.
The release's stores are not archived. On its final commit, with a release build:

| Command | Needs |
| --- | --- |
| `lantern check --minutes 60 --relays 48 --trial-round-ms 2000 altered` | Eight cores, 2 GB and 61 minutes |
| The same with `privacy` | By estimate, 13 cores with nothing else on them. It does not start on eight |
| `crates/cli/tests/stores/upgrade OLD NEW` | Three minutes |
| `crates/cli/tests/stores/make LANTERN` | Half a minute. Add the release to `stored.rs`, which must then skip `fed upgrade` for it. A trial archive passed, with a scheduled alert that had `--except` and `--text-for`, and a relay's own uplink |
