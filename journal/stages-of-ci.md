# The stages of CI

`.ci/run` ran one thing after another, on 32 cores that were mostly idle. It took 25 minutes warm, and about 31 on the machine that runs CI. It stopped at the first failed stage,
and kept all folders in memory, which [had hidden a fork's bug](tests-that-failed-now-and-then.md).

## What the tests need

Each test of 0.8.0 below ran in a process of its own, once, on three cores of an AMD EPYC.

| Tests | Setting | Result | Processor time |
| --- | --- | --- | --- |
| 291 on real processes, without the checker's and the imports | 12 at once, syncs of 15 ms on average, and a compiler on the same cores for most of the time | One failed (below) | Up to about 0.3 cores each |
| 78 of forks, lost disks and restores | 10 at once, syncs of 35 ms on average | All passed | |
| The checker's 17 | 3 at once | All passed | 0.6 cores each, and up to 1.7 |
| The app's 28 files | 4 at once | All passed, in 1,752 s added up | 0.6 cores each |
| The console's 26 files | 4 at once | All passed, in 1,386 s added up | 0.7 cores each |
| 2,173 simulations and unit tests | On crowded cores | All passed | 2,359 s in all, and 176 s for the longest |

The failure was in `an_agent_killed_with_alerts_half_sent_…`. A restarted agent gave no status within 8 s, while the compiler shared its cores. It had left no log.
An agent's worker runs below the priority of other processes, so the likely cause is that it got no turn. Such tests need cores with time to spare.

## The choice

| Option | Outcome |
| --- | --- |
| One stage after another, as before | It is the safest, and the slowest |
| Everything at once | Not tried. Simulations fill every core, and the product's threads of low priority would starve |
| `cargo nextest`, with groups | Not tried. It limits how many tests run, but gives none of them cores, and covers no browser test. CI would also stop using the documented command |
| **Phases, each with lanes that have their own cores** | Chosen |

1. The build, the installs and the linters run at once.
2. Three cargos share out the programs of simulations and unit tests. Each program has a third of the cores to itself.
3. Four lanes run real processes and browsers. A Rust test has one core, and a browser's file nearly two. That is about three times what they use.
4. The checker's tests have the whole machine, and then so has each program that needs it.

A host once took two thirds of this machine's time, which is why the lanes leave that much slack. With fewer than 24 cores, lanes run in turn.

## Slow syncs

The tests of forks, lost disks, restores and tokens run with a library that adds 15 ms to each sync. The fork's bug showed at 10 to 50 ms.
A real disk would add whatever the other tests happen to write, and a random delay would make a failure harder to repeat.
Processes under the checker's own library keep the delay that their test sets.

## Expected failures

Each of the 77 that need no real process ran 3 to 100 times, as many as fitted in about 6 s. All failed every time, and 76 with the very same message.
The other counts calls, and got 10,629 or 10,641 against 216. The three on real processes and the two in browsers were read, and wait for a state or for a generous time.

## Hangs

The first run of the stage with slow syncs hung in `send --wait`, from [a new bug of the agent](bugs/sleeping-agent-misses-rollback.md). A hung test keeps its program from printing any failure.
So a command that a test's world runs is now killed after five minutes, and a stage fails after 40.
