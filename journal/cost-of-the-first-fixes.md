# What the first fixes after 0.6.0 cost

Three alternating runs of ebe460dd and d2101420, on 32 cores of an AMD EPYC. Each ran `SLICE=8 benches/targets.sh`, with the whole pace's row beside the light pace's two. Every answer was right.

| p99 of all notifications, in seconds | 0.6.0 | With the fixes |
| --- | --- | --- |
| `city-lists`, whole pace | 76.3, 76.3, 76.3 | 76.3, 76.0, 76.3 |
| The same, for live phones alone | 77.0, 77.3, 77.0 | 77.3, 77.0, 77.8 |
| `city-lists`, light pace | 8.1, 8.6, 8.6 | 8.1, 8.1, 8.1 |
| `city-merged`, light pace | 19.3, 19.8, 19.8 | 19.8, 19.8, 19.3 |

Processor time for a whole run was 1,058 to 1,090 s before, and 1,019 to 1,062 s after.

Not measured: the whole city, a merged alert to 600,000 whose values all change, and imports. One run of a test build previewed 300,000 rows in 17.5 s of processor time, against 10.4 s.
