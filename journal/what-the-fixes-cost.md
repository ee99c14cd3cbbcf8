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

**Not measured:** imports, backups, the agent's store with every row twice, and a whole city.
