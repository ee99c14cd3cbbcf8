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

## A quick set for two cores

For 0.5.0 the README's `cargo test --workspace` took 42 minutes on two cores with its build. The target was 20, with no test dropped.

The first guess was that moving slow tests would do. It would not: after 11 minutes the cold build had not linked one test program, and was stopped.
The agent's library alone took 173 s at level 1, and a crate with unit tests is compiled twice.

| Option | Result |
| --- | --- |
| Level 1 without debug lines and with `lto = "off"` | The replica took 28 s for 38, and the federation 19 for 26. Dependencies hardly changed. A quarter is too little |
| Level 0 for the large crates in `dev` | Not tried. Clusters on a real clock need level 1, and every simulation in CI would be slower |
| **Level 0 for them in `test`, while CI keeps `dev`** | The agent took 32 s for 173, the testbed 19 for 101 and the phone 13 for 56 |
| No level 3 for the protocol and `prio` | Not tried. Both are still in use, and take only 24 s and 3 s to build |

Each test outside the slow programs was then timed alone in that build. About 90 that took over 5 s of processor time went behind the feature `slow`, 68 of them the replica's.
So did the programs of real processes, of the city and of the rounds. The demo's three tests stay, so the quick set still sends an alert through real processes at both paces.
A plain `#[ignore]` would have needed no feature, but four tests are ignored for other reasons, and CI would have had to name them.

On two cores of an AMD EPYC, one run each, the cold build took 9 min 19 s and the quick tests 6 min 18 s.
CI lists the same tests as before, and runs them from one build with the profile that it had.
The price is that CI does not run the quick set unoptimized, so it would miss a test that fails only there.
