# What the fixes after 0.7.0 cost the citywide alert

Snapshots of merged values, receipts on disk and a single copy for small cohorts all touch the main job. So we made three alternating runs of 8b38ab0e and 603483da, on 32 cores of an AMD EPYC.
Each ran `SLICE=8 benches/targets.sh`, with the whole pace's row beside the light pace's two. All 18 replays saved all 75,050 notifications, and every answer was right.

| p99, in seconds | 0.7.0 | With the fixes |
| --- | --- | --- |
| `city-lists`, whole pace | 76.3, 76.0, 76.5 | 76.3, 76.3, 76.3 |
| The same, for live phones alone | 77.0, 77.0, 77.3 | 77.0, 77.0, 77.0 |
| A lone alert of two columns among them | 67.5, 67.5, 69.5 | 69.5, 69.5, 69.5 |
| `city-lists`, light pace | 8.6, 8.6, 8.1 | 8.6, 8.1, 8.6 |
| `city-merged`, light pace | 20.1, 20.1, 20.1 | 19.8, 20.1, 20.1 |

Processor time for a whole run rose by about 5%, from 982, 947 and 935 s to 998, 1,001 and 994. That covers relays, agents, phones and the judge together, and we did not look for the cause.
