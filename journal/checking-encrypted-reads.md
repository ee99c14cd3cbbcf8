# Checking encrypted reads from outside

[The gates for the default](#the-gates-for-the-default) are at the end. They explain each failure of the first check.

## A first check

A model that wrote none of the code listed what an encrypted reader is promised, and tried a debug build of 9f00b40c on real processes, with two cores for each trial. That was before [the review's fixes](encrypted-reads-review.md).
It saw no lost, doubled or forged alert, and no crash.

| Trial | Result |
| --- | --- |
| A recorded load under all faults and changes, seeds 7 and 9101 | No promise was broken. One urgent alert took 53 s to be saved, behind a backlog and faults, which is untraced |
| The same with both kinds of subscriber, seed 9102 | **Alerts came 1.4 to 6 s past the 10 s.** The pace went from light to whole while one relay was cut from the others. Two light readers and an encrypted one then got no page for about 16 s, and tried no other relay. It is untraced, and we do not know whether 0.7.0 does it |
| `lantern check` with `liars`, `backlog`, `replicas-all`, `impostors` and `skipped-receipts`, seed 9103 | Held, and both new controls were caught |
| Its `forgery` | **Failed in 4 of 14 runs** (seeds 9103, 9203, 9213 and 9215), always on another bucket's page. In the three that were traced she took only the true page, and raised no alarm. By the code, the lying relay cannot answer from that page, so its lie is never sent |
| Its `faults-1` and `collusion` | No verdict. The first ran out of time, and in the second an agent did not answer |
| Three organizers, a leave, an absence, a restart of all relays, and the loss of her front and her partner | 44 of 44 alerts came once. After the restart she sent 7 kB, so her question of 46 kB was not uploaded again |

The load leaves about 40 alerts queued at its end, because it overfills small organizers' channels. 0.7.0 left 47 with light reads.
The check's other scenarios and controls were not run, so the gate that asks for a whole check was not met then.

## The gates for the default

Another model that wrote none of the code ran these on debug builds. Each trial had two or four cores of a machine whose load average was 100 to 400, so none was on the quiet machine that the gate asks for.

### Why `forgery` failed

No replica's code answers from a page that names another bucket, so that lie was never sent. The phone's events show why it usually passed all the same.
The first lie, another certified page at each replica, left her searching for a disputed page, and that search raised an alarm every few seconds afterwards. A run failed when none fell in the ten seconds of the unsent lie.
So the check was wrong, and those stray alarms could have hidden a miss of any other lie too.

| Change to the scenario | Why |
| --- | --- |
| Replicas pass another bucket's page off as hers. In a second lie a tap before their ports gives the answer its true bucket again | Both now reach her, which makes eight lies for seven |
| The lie with a disputed page comes last | Its alarms count for no other |
| During that lie she gets no whole pages | She would rightly take one that a majority has certified, and then be stuck on a fork. We found this by reading, and saw no run fail by it |
| Alarms are counted before the lie is served | A quick first alarm was not counted |

It then passed on the four failing seeds and twelve fresh ones. The relabelled answer's voucher is for her own bucket, so this lie does not show that the comparison of buckets alone would stop her.

A second reading found the last two changes weaker than the check of 0.7.0, and both are replaced.

| Weakness | Now |
| --- | --- |
| With whole pages withheld, her fallback to them was not tested | The tap alters the whole pages instead. She must ask a second replica for one, which shows that she judged the first, and take neither. That is a ninth lie. The check still does not serve her an unaltered one, which she would rightly take |
| An alarm from just before the lie could count | Alarms count from after every replica lies, as in 0.7.0. She is paused until then, so her first is not missed |

It passed all 15 runs with encrypted reads, on 14 seeds that include those four, and five each with light and whole reads. Up to three ran at once on two cores.

### Two bugs in the phone

- [A relay that was cut off at a change of pace held phones back](bugs/lone-relay-at-a-change-of-pace.md). That was the 16 s of seed 9102.
- [A phone stopped uploading a question that every front had lost twice](bugs/question-never-uploaded-again.md). It came with the queue for crowds, and stopped 2 of 2 finished runs of `forgery`. After the fix 16 of 16 passed.

### Results

"Later" is a merge of the first versions of the queue for crowds, the timetable of backlogs and the changes for starved relays. The other runs were before those.

| Trial | Seed | Result |
| --- | --- | --- |
| The whole check on four cores, three scenarios at a time | 31001 | All that finished held: the four `faults`, `overload`, `liars`, `forgery`, `backlog`, `impostors`, `skipped-receipts`, both `replicas` and `privacy-huge`. Five scenarios of twins ended because an agent did not answer in 5 s |
| Its controls | 31001 | All seven that finished were caught, among them the phone that reacts to a spoiled row and the secret that is used twice |
| Its `liars` | 31001 | 1,214 of 1,214 alerts came within 10 s |
| `collusion`, alone on four cores | 31002 | Held |
| `control-leaky` and `privacy-hindered`, each alone | 31003 | Caught, and held |
| `privacy-twins` and `privacy-keys` | | **No verdict** |
| Later: `faults-1`, `overload`, `liars`, `backlog`, `replicas-all` and the four controls of replicas | 31004 | Held, and caught. `forgery` found the second bug |
| A recorded load under all faults and changes, encrypted | 31201, 31202; later 31205 | No promise was broken |
| The same with both kinds of subscriber, after the first bug's fix | 9102, 31203 | No promise was broken. A seed does not repeat the timing, so the simulated test is the evidence for the fix |
| [Fuzzing](fuzzing.md#the-runs-for-encrypted-reads) | | 57,224 inputs to three targets, and no finding |

One pair of twins keeps three cores busy, and the check asks for sixteen. The agents that did not answer had shared four cores with a second pair or other scenarios, and the three scenarios that we ran again alone all finished.
`faults-1` takes eight minutes, so the first check had only given it too little time.

### Urgent alerts that waited

In the recorded loads some short urgent alerts took 50 to 88 s to be saved, not counting time that faults excuse, and up to 136 s in all. The load only notes that. A channel carries 204 bytes in 4 s, and the load sends urgent texts of up to 4,096 bytes.
The first check's alert of 53 s was written while one of 4,093 bytes by the same organizer was going out, and was saved 3 s before that ended. We infer that they shared a channel, and did not trace the others.
