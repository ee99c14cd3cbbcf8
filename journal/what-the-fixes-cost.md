# What the fixes since 0.4.0 cost in time

Release 0.4.0 (2224579) and 1b0ccb0 ran in turn, three times each, on an otherwise idle 32-core machine. Each run played three slices side by side, on 10 cores each: `SLICE=8 benches/targets.sh LANTERN ROW`. All 18 replays were right, with nothing late. Every run is given, in its order.

| Row | Figure, s | 0.4.0 | With the fixes |
| --- | --- | --- | --- |
| `lists`, each one's default | p99 | 45.1, 45.3, 45.4 | 98.0, 97.3, 96.0 |
| | The slowest | 53.6, 54.3, 53.1 | 155.0, 156.0, 151.8 |
| | Lone p99 | 2.0, 2.1, 2.1 | 51.7, 73.0, 61.0 |
| | Processor time | 230, 262, 251 | 310, 358, 339 |
| `one-cold`, each one's default | p99 | 76.1, 76.3, 76.3 | 105.8, 105.8, 106.0 |
| | Lone p99 | 2.1, 2.1, 2.1 | 51.3, 52.2, 52.5 |
| | Processor time | 252, 287, 271 | 255, 269, 261 |
| `lists -- --selection committee` | p99 | 44.8, 45.3, 45.4 | 47.1, 47.1, 47.3 |
| | Lone p99 | 2.0, 2.0, 2.0 | 2.0, 2.1, 2.1 |
| | Processor time | 228, 257, 247 | 239, 273, 254 |

Nearly all of the cost is [the rota](rota-by-default.md). All else adds 3.9% to the p99. That fits the pace falling from 22 to 21 with a sixth replica, which was not measured alone.

## After the fixes to packing, estimates, feeds and receipts

The same method against 2ad51469, with `benches/import.py` beside the slices on two more cores. Again all 18 replays were right, with nothing late.

| Row | Figure, s | 0.4.0 | With the fixes |
| --- | --- | --- | --- |
| `lists` | p99 | 45.3, 45.3, 45.1 | 97.0, 97.5, 98.0 |
| | The slowest | 54.3, 53.8, 53.1 | 155.3, 152.0, 156.8 |
| | Lone p99 | 2.1, 2.0, 2.0 | 63.0, 50.2, 75.0 |
| `one-cold` | p99 | 76.3, 76.3, 76.3 | 105.8, 105.8, 105.8 |
| | Lone p99 | 2.1, 2.1, 2.1 | 51.7, 52.4, 50.7 |
| `lists -- --selection committee` | p99 | 45.4, 45.3, 45.4 | 47.6, 47.6, 47.9 |
| | The slowest | 54.3, 54.3, 54.3 | 58.3, 54.6, 58.8 |
| 600,000 rows as CSV | Import | 27.5, 30.4, 25.8 | 33.5, 41.0, 38.8 |
| The same as xlsx | Import | 27.8, 32.5, 26.4 | 38.3, 45.7, 39.8 |

The rota's figures did not move, and the committee's rose by half a second. An import takes about two fifths longer than in 0.4.0. We take that to be the rows that are kept twice and the added checks, and did not measure them apart.

**Not measured:** backups, previews of a large roster, a phone's search after the upgrade, and a whole city.

## The last fixes

A third comparison, against 7509f5e3, added a slice of standing groups with two relays silent, and gave no figures. Release 0.4.0 took 384, 392 and 387 s for the whole set, and all three runs with the fixes passed the limit of 420 s before they printed anything.
That was no stall: on a rota the groups' keys take ten minutes to go out.
A fourth left that slice out, and ran against f43642cf. All 18 replays were right.

| Row | Figure, s | 0.4.0 | With the fixes |
| --- | --- | --- | --- |
| `lists` | p99 | 45.1, 45.1, 45.3 | 97.8, 96.0, 97.0 |
| | The slowest | 54.3, 52.8, 54.3 | 154.3, 155.0, 153.0 |
| | Lone p99 | 2.0, 2.0, 2.0 | 81.0, 57.0, 50.6 |
| `one-cold` | p99 | 76.1, 76.1, 76.3 | 106.0, 105.8, 105.8 |
| | Lone p99 | 2.1, 2.1, 2.1 | 51.6, 51.9, 53.6 |
| `lists -- --selection committee` | p99 | 45.3, 45.1, 45.1 | 47.3, 47.3, 47.3 |
| 600,000 rows as CSV | Import | 23.2, 25.3, 24.4 | 36.8, 41.4, 35.5 |
| All four together | Processor time | 774, 797, 830 | 949, 1,029, 969 |

The waits are as before, though one lone p99 of 81 s is the worst so far. An import now takes half as long again as in 0.4.0.
