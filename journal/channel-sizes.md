# How many members share a channel

Smaller channels shorten a surge, and make pages larger. A phone's data does not change, but a relay's disk and sums and an agent's upload do.

## Measured

One run each of `SLICE=32 PHONES=500 benches/targets.sh LANTERN city-lists -- --pace-for light --channel-members N`: 8 buckets with their full load, with the relays' folders in memory.
Every answer was right, and no round was lost. Disk is the measured page times the 32 buckets that a city's relay holds.

| Members | Columns | A page, kB | A relay's day, GB | p50, s | p99, s | The slowest, s |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 870 | 178 | 123 | 4.2 | 9.7 | 13.2 |
| 24 | 646 | 132 | 91 | 7.9 | 13.7 | 15.7 |
| 32 | 544 | 111 | 77 | 5.1 | 9.2 | 17.6 |
| 48 | 446 | 91 | 63 | 7.6 | 13.2 | 19.4 |
| 64 | 401 | 82 | 57 | 10.1 | 17.4 | 29.5 |

**The machine was crowded, so a wait may be a page (4 s) too long.** That 24 came out slower than 32 shows the size of the error. The sizes are exact.

## The choice

32 stays. Halving it costs 60% more disk, and gained nothing at the 99th percentile. Doubling it saves only a quarter, since each of 300 organizers needs one channel whatever her size.
At 32, one sender's list and merged texts [already miss their targets](measuring-the-light-pace.md#first-figures), so there is no room for larger channels.

Those heavier loads fill every channel, and should gain most from 24. They were not measured at other sizes: five slices at once saturated one disk, and gave no figures.
