# Under deep starvation some alerts waited for its end

**How it shows.** `relays_that_get_a_seventh_of_the_processor_go_on_saving_alerts` lets each of six relays run for 150 ms in every second, for 36 s, and demands that all 40 alerts are saved in that time. In some runs a few were saved only afterwards. None was lost.

A page takes about 4 s at that depth, since each of its four steps waits for four relays' turns. An alert of two columns that is sent at 16 s is then saved by 28 s at the latest, so two lost pages fail the test.

| Cause | How we knew | Cure |
| --- | --- | --- |
| Relays did not measure their stalls, and dropped their stretch in the middle of the shortage | A failing run's log | They look at the clock every 50 ms |
| A leader skipped a round while its last page was committed but not certified. It made that up 2 s before the next | A traced run | A committed page holds up no round |
| An agent sent a column again when its receipt came after her next offer | By reading | She waits one more page for a slow shard |
| A shard with no leader, or with a handover under way, waited up to 40 s | By reading, after a run in which only one shard's alerts were late | [That wait goes by the clock](../slow-leaders.md#the-needless-elections) |
| An agent that had taken her link for thin dropped a slow leader's late invites, since its stalls were in the round trip | Traced rounds with 1 to 3 offers of 20, and then by reading | She divides the round trip by the stretch |
| Other frames that a slow relay had yet to acknowledge made her drop an offer | Once in 16 traced runs | That limit stretches |

| Build | Runs in time | The last alert, s |
| --- | --- | --- |
| Before: the test's load, four runs at once on two cores | 3 of 4 | 22 to 37 |
| With the first three cures and the last, the same | 8 of 8 | 22 to 26 |
| The same, eight at once on two cores that the host also stalled | 6 of 16 | 26 to 79 |
| The test itself, with those cures, four at once | 11 of 12 | 40 in the failure |
| With the fourth cure too, and relays of a release build: the test's load, four at once | 16 of 16 | 22 to 26 |
| The test itself, with every cure, four at once on two cores | 16 of 16 | |

**Left.** An agent that is itself starved makes late offers, takes her link for thin, and then uses only some pages. That happened in the runs of eight at once, which were not repeated, and could on any machine that is as crowded.

**Test.** It is back in the suite, with its load and limits unchanged.
