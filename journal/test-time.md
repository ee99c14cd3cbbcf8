# The time that the tests take

`cargo test --workspace` took about 8 minutes on 32 cores, and most of those cores were idle. Each of its 955 tests was timed in a process of its own, on a machine that other work filled.

| | Seconds |
| --- | --- |
| Processor time of all tests | 1,455 |
| The longest test of each of the 59 programs, added up | 797 |
| Of that, the eleven programs that start real processes | 385 |
| Of that, the phone's, for one test of light reads | 131 |

Cargo runs programs one after another, so on many cores the second row is the floor, and on two the first is.

| Change | Gain |
| --- | --- |
| Those programs became one, but for one test (below) | 136 s for all of them, on the same crowded machine |
| `opt-level = 3` for the protocol in test builds | A test of light reads under faults took 11 s of processor time for 52. Half of it had been the XOR of columns, which is not vectorized at level 1 |
| The twins' search for a planted flaw tries its seeds on all cores | It was one thread for 54 s |

No seed, load or limit was changed. Afterwards, with 1,000 tests, one run each:

| Machine | Time after the build | Result |
| --- | --- | --- |
| 32 cores, with other work at a load of 40 to 70 | 325 s, of which 145 for real processes | All pass |
| Two of those cores under `taskset`, in parts that were added up | 1,090 s, of which 632 for real processes | All 984 of slightly earlier commits pass |

A quiet machine was not timed. The suite still takes 1,490 s of processor time, so two cores cannot finish in under 12 minutes.

## What failed

- **All real-process tests at once.** Cargo starts one for each core that it sees, and it saw 32 where about five were to be had. Relays lost most rounds, 13 tests failed and the
  program took 442 s. Now at most twelve run at a time.
- **The test of short uplinks in the same program.** It allows half of the rounds to have no page, and the uplinks alone skip nearly that many. Beside eleven other clusters it had 79 of 142.
  Its limit is the promise, so it went back to a program of its own.
- **`opt-level = 3` for the committee.** The twins took 26 s for 25. Their time is spread over signatures, AES and allocation.

## Left alone

The replica's simulation spends over half of its time on Ed25519, which is optimized already. Remembering verified signatures would take that away, but only by a hook in the product's own verification.
The rest of the real-process tests' time is rounds on the wall clock.
