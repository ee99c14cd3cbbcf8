# What the fixes for stalls and late alerts cost

The method is that of [the first fixes](cost-of-the-first-fixes.md): an eighth of the city, and three alternating runs of each commit on 32 cores. Every replay saved all 75,050 notifications, and none was late. Figures are in the order of the runs.

| Row | Figure | ebe460dd | e0f59871 |
| --- | --- | --- | --- |
| Lists, whole pace | p99, s | 76.3, 76.3, 76.5 | 76.3, 76.0, 77.5 |
| Lists, light pace | p99, s | 8.6, 8.6, 8.6 | 8.6, 8.1, 9.2 |
| Merged, light pace | p99, s | 19.8, 19.8, 19.8 | 19.8, 19.3, 23.4 |
| Merged, light pace | A phone's MB a day | 10.2, 10.3, 10.2 | 10.3, 10.2, 11.3 |
| All three | Processor time, s | 1,080, 1,098, 1,097 | 1,071, 1,058, 1,248 |
| All three | Waiting for the host's processors, s | 6, 14, 90 | 8, 14, 1,029 |

The medians are unchanged. The last run was worse in every row. A busy host is the likely cause, but that was not confirmed by another run.
