# What the locks and the shorter runs cost

The method is that of [the first fixes](cost-of-the-first-fixes.md): an eighth of the city, in alternating runs on 32 cores. The candidate had [the locks](locks.md) before their last fixes. Every replay that ended saved all 75,050 notifications, and none was late.
Our own time limit cut off the candidate's third run at the whole pace, so those rows have only two.

| Row | Figure, in s | ebe460dd | Candidate |
| --- | --- | --- | --- |
| Lists, whole pace | p99 | 76.5, 76.5, 76.0 | 76.5, 76.5 |
| The same | The worst of 50 lone alerts | 39.3, 39.3, 40.0 | **49.8, 49.8** |
| One sender, whole pace | p99 | 105.8, 106.3, 106.3 | **109.3, 109.5** |
| The same | Median | 67.3, 67.5, 67.3 | 57.3, 57.0 |
| Lists, light pace | p99 | 8.6, 8.6, 8.6 | 8.6, 8.6, 8.1 |
| All three | Processor time | 1,289, 1,273, 1,205 | 1,278, 1,326 |

A phone's data is unchanged, at 195 MB a day and 10.2 MB.

Two figures are worse. The likely cause is [cutting lists into runs of four pages](bugs/scattered-alerts.md), which only the whole pace does. That was not confirmed by a run without it.
