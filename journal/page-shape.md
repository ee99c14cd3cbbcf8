# The shape of a page

## The problem

The citywide alert waits for the page clock and for little else. At 204 bytes most channels need two columns for a text and its records, so no agent can bring the p99 under 7.9 s. The target is 7.
[The last choice](the-new-default.md#the-size-of-a-page) rested on slices and on one whole city whose agents started late. They [now start in time](the-agents-start.md), so we asked again.

A new default had to keep a phone's day within 55 MB, grow a relay's disk by under a half, take at most 6.5 s for a lone alert, and make none of four loads slower.

## What those limits leave

A column must have about 350 bytes to hold a list's text and records. With a page every 4 s that is 132 GB and over 60 MB a day, so the page must also come less often. The disk then allows 380 bytes every 5 s, or 456 every 6 s.

## Slices

Each cell is one run of `SLICE=32 PHONES=400 benches/targets.sh`, on three cores, before the agent's changes. It is the p99 of all notifications in seconds, and every answer was right.

| Column; page; members in a channel | `city-lists` | `city-one` | `city-languages` | `passed-on` | A lone alert |
| --- | --- | --- | --- | --- | --- |
| **204 bytes; 4 s; 32** | 8.1 | 20.1 | 27.3 | **8.1** | 3.7, or 7.4 for two columns |
| 380; 5 s; 32 | **5.1** | 15.1 | 19.3 | 10.2 | 5.1 |
| 456; 6 s; 32 | 6.1 | **14.6** | **18.7** | 12.1 | 5.7 |
| 510; 6 s; 48 | 6.1 | 18.1 | 19.8 | 12.2 | 5.7 |

Two of those were set aside for what else they change.

- **A page every 5 s** needs a round of 2.5 s. That lengthens every timer of the replicas by a quarter, and `--page-seconds 8` would no longer be accepted. With a round of 1 s, an agent would have half the time for her round trip.
- **Channels of 48** gained nothing over 32 at the same page time. The size of a channel is also part of the abridged directory's format, so it would have to become a setting.

## The whole city

Each is one run of c3e2902b on 32 cores that ran nothing else, with 4,000 live phones. Every answer was right. A cell has the p99 of all, and then that of the live phones.

| | 204 bytes; 4 s | 456 bytes; 6 s | Target |
| --- | --- | --- | --- |
| `city-lists` | 8.8; 8.8 s | **6.7; 6.8 s** | 7 s |
| `city-one` | 16.2; 19.6 s | **12.4; 15.3 s** | 16 s |
| `city-languages` | 25.4; 25.0 s | **17.9; 17.8 s** | 20 s |
| `passed-on` | **7.8; 7.3 s** | 11.4; 10.8 s | 10 s |
| A lone alert | 4 s, or 8 for two columns | 6.1 s | 6.5 s |
| A phone's day | About 55 MB | 48 to 51 MB | 55 MB |
| A relay's disk in a day | 77 GB | 115 GB | Under 116 GB |

## The choice

**The default stays at 204 bytes every 4 s,** since the wide shape makes `passed-on` 3.6 s slower and takes it past its target. That load waits for two pages whatever their width, so it loses by any longer page.
No shape within the limits meets all four targets, and the default misses three.

It is close. The wide shape meets the other three, and even its `passed-on` is quicker than the 14.5 s of 0.8.0. Whoever ranks the citywide alert above a desk's short warning should take it:

    lantern fed found --column-bytes 456 --page-seconds 6 …

Its arithmetic is half as much again in each second, by its bytes, so a morning's backlog would take longer. We did not run the fault tests or a crowd's return with it.
To make it the default, change `USUAL_PAGE_MS`, the width that `Founding::settings` takes at the light pace, and the same two defaults of `replay`.

## Wrong guesses

- We expected `passed-on` to gain from wide columns, as it took three or four pages in 0.8.0. Those pages were the followers' slow start, and not the width.
- We expected larger channels to be needed to pay for the disk. A longer page pays for it alone.

## What could meet all four

If a follower were enrolled with her desk in three buckets whose pages are 2 s apart, her first hop would take 2 s at most. `passed-on` would then take about 8 s with the wide shape too. That changes enrolment, and was not built.
