# Checking release 0.4.0 against its promises

A model that wrote none of the product listed the promises afresh, read this release's changes to the checker, and ran it on new seeds.

## What is promised, and what checks it

Capitalised names are the judge's rules (`testbed/judge/src/rule.rs`). The rest are tests.

| Promise or invariant | Checked by | Not checked |
| --- | --- | --- |
| 1. Saved is never lost, and arrives in 10 s | Shown, Once, Timely, Kept; `testbed/city` for full uplinks | A phone's backlog after an absence is outside the 10 s, and no rule bounds it |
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

It had fallen behind the product in four places, which are mended.

- **Followers were never read**, although most phones now read one. Their pages now count for Agreed, Authentic and Kept, and Followed requires each to end level.
- **Page sizes were excused on short uplinks**, which no longer shrink pages. The excuse is gone.
- **The check blinded itself.** All scenarios at once drove eight idle cores to a load of 185, and `control-leaky` was missed: its best timing leaned the right way in 29 trials of 40.
  Beside `privacy` alone it was 38 of 40. Those two now run after the rest, which nearly doubles the check's time.
- **A scenario could fail to start**, with "address already in use". A program that another thread was starting held a port's UDP probe until its exec. A test reproduced that at once.

## Verdicts

Each is one run on an otherwise idle machine of eight virtual cores, with 8 relays. "Timed" counts the notifications of live phones. The release's code is a79a246.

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
Commit cbf0368 had already corrected the send time by receipts. By our reading of the code, an agent that has had no receipt since it started still has the fault. docs/promises.md says so.

**The late light alerts** were not from load. Both texts had 1,500 bytes, and a light reader fetches one column in 2.5 s. The manual had excused only bursts, and now names long texts too. The rule is unchanged, so that check can fail.

**At 1 Mbit/s** each relay's mesh alone sent 0.82 to 0.85, which now counts against its uplink, and left next to nothing for readers. The page's advice was out of date.

**At 2 Mbit/s** the new rule seems to have blamed followers for the checker's own lag. All relays had just restarted, and the thread that reads each was reading its logs again from page 0, as backlog.
Its reads of replicas were as stale: page 116 to 118 of logs that ended at 132 to 137. No phone was late. The code was frozen by then. Followers should be read once more in the final pull, and judged on that.

### Replays across machines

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

**The 12 lost were a real fault**, in [bundles](bundles.md), and a79a246 mends it. `lantern check` had not found it, and had no fault at all on an agent's network. It now has `pause-agents`, `cut-agents` and `late-receipts`.
They did not reproduce the loss on the unmended build either, so what guards against it is `notification`'s `fates` test, and a replay at full size.

## Not run

`--selection rota` as a whole check, `--upgrade-from`, the long form, and the twins with a stated uplink, a budget or light reads. The whole check was not run on a79a246 as one command, only as its two phases.
