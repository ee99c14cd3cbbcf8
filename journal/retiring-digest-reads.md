# Retiring the reads by digest

**Problem.** There were two kinds of light reads. Digests and private fetches took 39 MB a day, missed the 10 s for a long text, a burst or a crowd, and trusted two replicas not to compare notes. A subscription takes 10 MB, keeps the 10 s for the first two, and needs four to collude.
Digests also needed tags in every column, and were the only way by which what the keeper found reached the reader.

They went, with six open bugs: `light-long-text`, `light-burst`, `forged-marks`, `light-backlog`, `light-margin` and `light-reader-slow-to-find-successors`. Old pages' heads still hash a Merkle root and each column's start.

## The phone that still asks for them

All were weighed on paper.

| What `--reads light` does at the whole pace | Outcome |
| --- | --- |
| It is refused | A phone that is started by a script falls silent at its upgrade |
| It reads whole | Five times the data, unasked |
| **It says `UNDECIDED` with the cost, and its cursor waits** | Chosen. A change of pace already works so |

For the same reason `--tick-ms` and `--columns` are still taken, and ignored.

The phone used to ask about the oldest pace that lacked an answer. A member who declined whole reads would then never have been offered the light pace. It now asks first about the pace in force, and then about the pages that she has left unread.

**`declined-backlog`, [since fixed](bugs/declined-backlog.md).** Her cursor then stays before those pages, so each run reads only new pages and a few recent ones. Alerts that were saved at the light pace while she was away wait too, and the phone says so. Reading all later pages ahead of the cursor would repeat them in every run. The cure is a second stored cursor, with keys kept for the first.

## What moving the tests found

The fault tests of light readers now run on subscribers. One that began while every page was 18 s late never said that its clock was an hour fast, since the keeper was told the time only with a timely page. It is now told as soon as three replicas' dates show a fast clock.

`light-reader-slow-to-find-successors` was thought to have gone with digests, but subscribers had it too. With five of six known relays dead, 16 of 24 had no newer directory after a minute: each look asked one relay at random, and the waits doubled. A look now goes on to the next relay when one cannot be reached.

`schedules` makes changing pairs of six replicas fail or lie. A subscriber lost nothing, but was often late. Each wrong choice of partner costs her up to 3 s, and doubts from earlier faults weighed as much as new ones.

| How partners are ranked | Schedules with a late page |
| --- | --- |
| All doubts of the last three minutes count alike | 69 of 500. One page took over 24 s |
| A quarrel of the last 10 s counts more, against front and partner | 12 to 15 of 100 |
| It counts more against the partner only | 15 of 500, but two fronts with no partners then made a page late |
| **The same, unless that front has named more than two** | 15 of 500, and at most 13.1 s |

The rest is **open: `two-faulty-partners`**. The simulated front names a silent partner as late as it may, and a real one usually takes half as long.
