# Checking the fixes of 0.6.0

Each change was tried once on real processes by a model that had not written it, which then fixed what it found. Those second fixes have tests, and no further reader.

## What the second readers found

| Change | Faults | The worst |
| --- | --- | --- |
| [The store](whole-store.md), [output](stalled-output.md) and [the relay's folder](bugs/relay-folder.md) | 7 | A write lost from both copies of the index, under a running agent, let a retry be accepted again |
| [Even shards](even-shards.md) and [late rounds](late-rounds.md) | 3 | The rule for late rounds stalled a live majority in 7 of 700 schedules, and dropped a committed round in one. Its first test had allowed both |
| [Person ids](person-ids.md) | 5 | A restore told no phone again, so a false warning stayed for good |
| [Renamings](renamings.md) and [imports](import-shows-all.md) | 6 | After the upgrade, a newcomer to a group that 0.5.0 had guessed at got an alert that left it out |
| [Revisions](revisions.md) | 3 | A correction written on a slow clock lost to the version that it corrected. A seeded test had failed on it, and its clocks had been aligned |
| [Key eras](key-eras.md) and [the upgrade](step-to-0.6.0.md) | 2 losses | Before the upgrade's last step, a new phone erased a key that 0.5.0 kept |
| [The console](console-decisions.md) | 3 | A new guard on first and last names refused 15 of 22 ordinary edits, and was taken out |
| [The app](browser-app.md) | 6 | A slow write of an alert restarted the reader, which relays could see |

## The check `collusion`

These are all the runs since [its cause](bugs/counters-read-late.md) was removed. The first three were on commit ddac0445 with that change, on four cores of a busy machine.

| Run | Seed | All relays and an organizer guessed | Verdict |
| --- | --- | --- | --- |
| Five minutes | 20270108, on which it had failed | 74 of 149 | Held |
| Twenty minutes | 3850523712, fresh | 309 of 599 | Held |
| Its control, a committee | 20270108 | 36 of 39 | Caught, as were the other five controls |
| Five minutes on commit 6b66eff9 | 3023491895, fresh | 83 of 149 | Held |

That last run also had `overload`, `forgery`, `backlog`, `impostors`, `skipped-receipts` and the three `privacy` scenarios. All six promises held.

## Promise 5 at a budget's floor

Three short scripts that turn a budget on under a backlog passed with both the old checker and the new, so they did not reproduce [the failure](bugs/check-stops-waiting.md).
`lantern check faults --lossy --seed 429138993`, on which it had failed, held every promise on commit 6b66eff9, with all 105,831 notifications saved or refused.
So did 0.5.0's checker beside it, so that is no proof of the change either. It rests on the first failure's records and on its unit test.

## What the fixes cost

`SLICE=8 benches/targets.sh LANTERN lists`, in turns, on 32 idle cores of an AMD EPYC. All 75,100 notifications were right in every run.

| | 0.5.0 (6cc86eb4) | With the six changes (326d4f4e) |
| --- | --- | --- |
| p99, s | 96.8, 96.5, 95.0 | 95.5, 97.0, 96.3 |
| A lone alert's p99, s | 75, 52, 55 | 57, 75, 50 |
| Processor time, s | 410, 429, 422 | 443, 455, 461 |
| The process that holds the agents, MiB | 818, 869, 877 | 955, 926, 958 |

The wait is the rota's, and has not moved. We did not find out how the 8% of processor time divides among the store's sums, the links' cipher and the rest.

After the second readers' fixes, which added 7 bytes to every alert, we ran the whole city in the same way. All 600,100 notifications were right in every run.

| | 0.5.0 (6cc86eb4) | 1b92c79d |
| --- | --- | --- |
| p99, s | 100.5, 100.3, 100.7 | 100.9, 101.6, 101.3 |
| A lone alert's p99, s | 51.0, 51.7, 50.5 | 51.2, 50.6, 50.5 |
| Processor time, s | 2,842, 2,763, 2,644 | 2,850, 2,790, 2,804 |
| The process that holds the agents, MiB | 3,307, 3,318, 3,326 | 3,521, 3,550, 3,609 |
