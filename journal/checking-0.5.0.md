# The last check of 0.5.0

Fixes went on after most of these, so each names its commit. Models that wrote none of the code ran all but the replays and the fuzzing.

| Check | On | Result |
| --- | --- | --- |
| `lantern check --seed 9101`, six cores | 090e8b48 | The privacy scenarios held. Others [starved each other](bugs/check-starves-itself.md), and held three at a time |
| `lantern check`, seed 1506476561, eight cores | a8b5eaf3 | Promises 1 to 5 held, and all controls were caught. **`collusion` [failed promise 6](bugs/counters-read-late.md)** |
| `lantern check faults`, seed 888135871 | 8cf03852 | Held. All 69,538 saved were shown, and none of 12,183 timed was late |
| The same with a committee, and with `--lossy` | 2b498fec, 62abc766 | All 56,131 and 95,415 saved were shown. **Both [failed promise 5](bugs/check-stops-waiting.md)** |
| Four faults with `--epsilon 32` | 6d896b4f | Held |
| Five faults with `--reads light` | 6d896b4f | All 6,750 were shown. **It failed promise 1**: a long text was 5.6 s late (`light-long-text`) |
| An hour of `collusion` on 48 relays | d95e9ca7, 144cba29, 46704921 | **Never completed.** Rounds of 2 s filled 12 cores. With 4 s it held, but [ended after half an hour](bugs/half-an-hour-of-twins.md), and five later starts failed on a busy machine |
| The same on 32 relays, with rounds of 4 s and no faults, seed 9204 | 46704921 | Held for 60 minutes. All sizes were equal, and 107 of 225 trials were guessed |
| A slice of `silent-groups`, with two of eight relays silent | 6d896b4f | All 75,300 were right, none was late, and the p99 was 60 s |
| A recorded load of 6,342 alerts under 748 faults | 090e8b48 | 17,218 saved copies all came. Other seeds gave five finds, which have their own files |
| Ten more, of 6,295 alerts under 500 faults, on a rota and with a committee | 46704921, 62abc766 | Nothing was lost, reordered or forged. Some light reads were late, and were not examined |
| A running 0.4.0 federation, upgraded on 2 to 8 relays, seven times | 46704921, 6d896b4f | Whole readers got every alert once. One light reader still had eight to fetch when its run ended |
| The 150 scripts for 0.4.0's bugs | 6d896b4f | 146 were right. Three showed `light-burst`, `clocks-ahead-together` and `agent-reaches-a-minority`, and one failed in its set-up |
| Their controls | 62abc766 | All were right but that one |
| Ten minutes of fuzzing each: imports, frames, replicas' messages, directories and pages | f114078f or just after | No crash |
| The same for the agent's store and backup, and the phone's store | a8b5eaf3 | [One find](bugs/bad-sector-seems-full.md) |
| The README on two cores | 79bf032e | The demo took 13 minutes with its build, and 1,549 tests passed in 42. An install from a local git URL worked |

Three scripts no longer reach their trigger as they are written. `rota-missed-turns-show-sending` and `rota-slow-sync-never-offers` need turns over 10 s apart, and the kills of `guards-backup-left-behind` can miss the backup. Copies that were adapted to reach it passed.

**Not run:** the whole city with five relays silent, an hour of twins with faults, and a lying replica on real processes.
Nearly every tester of a late fix found something new, so more bugs are likely.
