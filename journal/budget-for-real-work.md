# A budget for real work

## The problem

[Niceness](offer-timing.md) ranks threads within one scheduling group. A container's quota, or a host that shares its cores among services, limits the group as a whole. A surge then uses up the group's time, the links wait with it, and [public pages show who sent](bugs/busy-host-shows-who-sends.md).

## The design

Real work calls `pace` as it goes: for each row that it seals or opens, each channel, and each row of an import. Every 0.25 ms that charges the thread's processor time to one account, and rests if the account is ahead of the budget. With no budget it only reads a clock.
A thread sets the budget twice a second, from the control group's quota and from the kernel's count of how long the links' thread has waited for a core. [docs/round.md](../docs/round.md#on-a-busy-host) has the rule.

## What was tried

All figures are single runs on one shared machine of 32 virtual cores, with the neighbours and the agent pinned to one core, each in an autogroup.

**How to see that the host is busy, before any work.**

| Sign | With 3, 10, 20 and 45 neighbours | Verdict |
| --- | --- | --- |
| How late a sleeping thread wakes, the mean in ms | 0.6, 1.9, 3.5, 3.8 | No. We expected it to grow with the neighbours, but the kernel lets a thread that uses nothing in at once |
| How long a yield takes | Nothing, at any number | No |
| A probe that works for 0.4 ms and naps: its waiting over its running | 3, 9, 19, 42 | Built first. Inside an agent with 20 neighbours it gave 8 to 16 while idle, and at times no budget at all |
| The same ratio for the links' own thread | 21 to 24 with 20 | Chosen. It has 50 turns a second to judge by, and costs nothing |

**Slices alone are not enough.** With 20 neighbours and a budget of 0.9% of a core, no offer was late. But the sender's median offer left 4 ms after her twin's, and her slowest tenth 8 ms after, in 64 offers each. A relay could see that.
So beside neighbours a thread spends the unused budget on nothing. The links then wait as long in silence as in a surge, and the budget no longer falls when a surge begins. Under a stated quota nothing is throttled, so nothing is burnt.

**Steps had to shrink too.** A lone alert waits for the worker's present step. One step of the ratchet, 500 people, then took so long at 0.7% of a core that the status timed out after 8 s. On a budget, steps are cut down by up to 32 times.

**A cap that is not stated** cannot be told from a quiet machine without running into it. Running into it on purpose would make idle agents late. So the agent reacts at the second stop, and forgets what it learnt when the work ends: otherwise a stall would leave it slow.
That was not enough. A model that tested it paused a working agent twice for 0.9 s, and imports were then 60 times slower for minutes, since the budget itself kept the work from ending. So the first run of stops now sets a budget for 8 s only, and the cap counts if the stops come straight back. That doubles the late offers under such a cap.

**Locks.** The links now keep their own record of traffic and copy it out when the lock is free. They read the store's mark from an atomic, and do not wait for the handoff. They still take the store's lock once for each new link, and the lock of its keys, which the worker holds only at a change of key.

## What it costs

- A quiet machine with no quota has no budget. The citywide alert is no slower there, as the last section shows.
- A busy host pays for cover work: 0.5% of a core beside 45 neighbours, and 5% at most.
- A surge takes minutes on a small budget, as the table below shows.
- Accepting an alert to 100,000 people is one step of about 0.1 s of processor time, which took 5.6 s beside 20 neighbours. A lone alert that comes just then waits for it.

## The twins

Each has 100,000 people, and one sends to all. Every pair of figures is the sender's and then her twin's. An offer's time is in milliseconds after it was due.

| Limit | Absent | Median offer | Slowest tenth | Sizes of offer | The surge | A lone alert |
| --- | --- | --- | --- | --- | --- | --- |
| 5% of a core, on 0.8.0 | 35%; 0 | Shifted; −11 | Shifted; −6 | 11; 1 | 47 s | 17.7 s |
| 5% of a core | 0; 0 | −8; −8 | −3; −3 | 1; 1 | 119 s | 3.0 s |
| 10% of a core, and 192 MiB | 0; 0 | −4; −4 | −2; −2 | 1; 1 | 51 s | 2.2 s |
| 12 neighbours | 0; 0 | 1; 0 | 10; 8 | 1; 1 | 205 s | 1.8 s |

An earlier run beside 12 neighbours saved the surge in 129 s, and then failed on the test's own idle connection to a relay. The test cannot tell a very early offer from a late one, and 0.8.0 started hers early once it took her link for thin. So that row gives no time for her.

## What was not tested

Only the first of the three limits was run on 0.8.0. The quota of the tests is kept by signals, and stated in a file that the test mounts where a container would. No real control group was used. Little memory means a limit on the data segment, so no run had to swap or drop pages.

## The citywide alert, against 0.8.0

`benches/targets.sh` played each row three times with 0.8.0 and three times with commit 5669afdc, in turns, on 32 cores of an AMD EPYC without AVX-512. Every run saved all 600,400 notifications and was judged right. Each cell has the three runs' p99, in seconds.

| Row | Whose p99 | 0.8.0 | With the budget |
| --- | --- | --- | --- |
| `city-lists` | All members | 9.34, 9.07, 9.47 | 8.98, 9.41, 9.10 |
| `city-lists` | Live phones, without the lone alerts | 9.4, 9.2, 9.6 | 9.1, 9.6, 9.1 |
| `city-one` | All members | 23.63, 23.60, 20.39 | 20.15, 20.16, 19.86 |
| `city-one` | Live phones, without the lone alerts | 26.0, 25.8, 22.4 | 23.1, 22.0, 23.4 |

This shows no cost, and no gain either. The difference in `city-one` is one page, the host was busy, and 0.8.0 reached 20.4 s too. That row still misses its target of 22 s for live phones.
One run of 0.8.0 had offers of 10 bytes, and no run with the budget had any. Six runs are too few to prove that fix.
