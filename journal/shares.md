# Shares of the turns, and the message's header

**The problem.** In release 0.5.0 lanes followed rosters, so the smallest of 300 organizers had a turn in 51 s. Her list takes two columns, and so lists took 100 s, while large organizers finished early and offered cover.

`experiments/shares/model.py` gives each channel a Poisson count of recipients and a text of the workload's coded sizes, which are 45 to 121 bytes. These are its p99 waits on streams, in seconds.

| Lanes | `lists` | `groups` | Lone | `one-cold` | `city-lists` | `city-one` | Everyone | A whole roster of 106,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The target | 58 | 48 | 48 | 105 | 80 | 120 | | |
| As in 0.5.0 | 101 | 51 | 53 | 90 | 128 | 113 | 190 | 93 |
| Four, and more in proportion to the roster | 86 | 44 | 47 | 124 | 96 | 152 | 155 | 125 |
| The greater of two lines | 81 | 41 | 44 | 119 | 88 | 142 | 180 | 125 |
| **Four, and more for her likely list** | 75 | 37 | 41 | 95 | 78 | 109 | 244 | 196 |

Her likely list is two fifths of her roster, and rises to all of it as the roster nears the peak. It is the only rule that makes both lists and one sender faster. **It was fitted to these rows, and the last two columns pay for it.**
We accept that, because an alert to a whole roster goes by audience keys once those are out. With two lanes in place of four, rounding moved `city-lists` between 75 and 91 s.

| With the chosen lanes | `lists` | `groups` | Lone | `city-lists` |
| --- | --- | --- | --- | --- |
| A header of 22 bytes | 75 | 57 | 81 | 78 |
| **20** | 75 | 37 | 41 | 78 |
| 14 | 74 | 37 | 41 | 77 |
| 6 | 72 | 37 | 41 | 76 |
| Columns of 114 bytes, not 204 | 71 | 44 | 47 | 70 |
| Columns of 264 | 78 | 49 | 54 | 83 |

The header matters only where it pushes a text out of one column. Six bytes cannot hold an id and a hidden revision, which [keep an old text from standing](revisions.md), and would gain 3 s. So we took only the bytes that cost nothing.
The model has 55 bytes for each run. One that leads its column has since lost 9 of those, which leaves more room before that edge.

## Measured

The p99 of all notifications, on an eighth of the city, in one run each. The runs were side by side on one machine, and did not alternate with release 0.5.0.

| | `lists` | Lone | `one-cold` | `city-lists` | `city-one` | Eight languages |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.5.0, as measured earlier | 97 | 57 | 106 | 133 | 146 | 399, in two waves |
| These lanes, with the packer | 80.3 | 39.9 | 111.5 | | | |
| These lanes, with streams and the short header | 73.8 | 38.9 | 92.3 | 76.5 | 106.4 | 208 |

The median of `lists` rose from 35 s to 46, since large organizers now finish with the rest, and a run shows only at its end.
Its 250 live phones had a p99 of 102 s. A hundred of them were also sent a lone alert, which takes a turn from their own list. That is the likely cause, since 4,000 live phones in `city-lists` had 77.8 s.
`groups` was not measured, because its run had not ended after 700 s. Large rosters now have fewer turns for their keys. Nor did a whole city's `city-lists` end within the 240 s that we gave it.

## Why `lists` misses 58 s

A small organizer's text, proof and first record take about 155 of a column's 195 bytes, so a fourth recipient in the bucket needs a second column. Far over 1% of notifications are in such runs.
So nearly all 300 need two turns, and the large ones 180 columns more. That is 780 columns at 10.5 a second, or 74 s. With runs that were 26 bytes shorter the model still gave 68 s, and with columns of 84 bytes 64 s.

By the same sizes, a bucket needs 144 kB for eight languages (774 texts), and 218 kB for everyone. Two minutes carry 246 kB, and the rest of their waits is turns that others do not need.

## From the manual

Links between replicas need TCP's BBR. Without it, 1% of lost packets holds a link to about a tenth of what a city needs. Each partner sends each front one batch of answers for every page.

A reader asks for the time because, if it doubts its clock, it cannot tell a front that lags from one that is current.
