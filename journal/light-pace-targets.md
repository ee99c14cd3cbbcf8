# The light pace against its targets

Each figure is one run of the whole city on an otherwise idle machine with 32 cores, by `benches/targets.sh LANTERN ROW -- --pace-for light`. Waits are the p99 of live phones, in seconds. Every answer was right.

| Row | Target | All 300 agents in one process | In six processes | An eighth of the city |
| --- | --- | --- | --- | --- |
| `city-groups` | 6 | 12.0 | Not run | 5.1 |
| `city-lists` | 16 | 16.7, 16.1 | 9.7, 12.1 | 9.1 |
| `city-one` | 22 | 28.2, 27.8 | Not run | 23.9 |
| `city-merged` | 25 | 29.9 | 25.8 | 28.6 |
| `city-languages` | 40 | 37.9 | Not run | 39.8 |
| `city-everyone` | 25 | 39.1 | 26.0 | 23.4 |
| `city-slow-pages` | 50 | 30.0 | Not run | 25.6 |

## The first bottleneck was the replay

The first whole cities missed nearly every target, though [slices](measuring-the-light-pace.md) had met most. From saved to shown took at most 0.12 s, so reading was not the cause.
Waits by organizer showed that large ones started late: the third largest had nothing shown for 7 s. Yet the agents used only five cores.

Agents in one process share its signers, and take turns at them in slices of 30 ms. An organizer with 94,000 recipients got no more turns than one with 500. Real agents have a machine each.
The same build with a lower limit on open files spread the agents over six processes, and lists fell from 16.1 s to 9.7 s. That they queue for signers is from reading the code; the run shows only that sharing a process is the cost.
A replay now puts at most 50 agents in a process. **This made the measurement fairer, and the product no faster.**

Lone alerts of one column seemed to take 8 s. The replay had counted their columns without the revision. They take 4.0 to 5.3 s, and those of two columns 8.1 to 9.9 s.

## What is still missed

| Target | Measured | Cause, as far as it is known |
| --- | --- | --- |
| One sender in 22 s | 28 s | Nothing is shown for 4.3 s, and a tenth only after 13 s. She must sign for 18,944 channels, and reads 600,000 pairs [on one connection](packing-by-channel.md#one-sender-of-600000). Reading them in parallel is the next thing to try |
| Merged texts and everyone in 25 s | 26 s | Small organizers finish in 16 and 12 s, so it is the large ones, whose channels are full. A shorter packing or [smaller channels](channel-sizes.md) would help |
| Groups in 6 s | 12 s | Probably the shared process, since a slice takes 5.1 s. It has not been run again |
| A relay on 180 Mbit/s; on 60 with pages of 12 s | 193; 68 | Those are scaled from 4,000 phones, who share little framing. [Real load](../docs/relay.md#at-the-light-pace) took 170, and the mesh adds 7 |

A phone's 10.2 to 10.4 MB a day, its 3.4 MB with pages of 12 s, and an agent's 0.11 Mbit/s up and 0.05 down meet their targets. With two replicas silent, saved to shown took at most 4.0 s, and a phone's rate rose to 10.9 MB a day.

## With streams

The p99 of all notifications, and of the live phones, in seconds. Each is one run.

| Row | Target | Whole city | Verdict |
| --- | --- | --- | --- |
| `city-groups`, an eighth | 6 | 5.7; 5.8 | Met on the slice. The whole city's 12.0 was not run again |
| `city-lists` | 12 | 9.8; 9.8, and 9.8; 9.9 | Met |
| `city-one` | 22 | 23.8; 25.8, and with the agent's later changes 20.1; 22.8 | Met for all, and missed by 0.8 s for the live phones |
| `city-merged` | 25 | 22.5; 22.6 | Met |
| `city-languages`, an eighth | 40 | 27.8; 27.7 | Met on the slice |
| `city-everyone` | 25, and 18 with streams | 22.4; 23.8 | **18 is missed** |

A channel of 32 members on average has 43 or more in about 4% of buckets, and their run takes five columns, which is 20 s. So the bottleneck is the channel's size.
With `--channel-members 24`, everyone took 18.7 s, and a relay stored 91 GB a day in place of 77. We kept 32, since disk is what limits a country.

## A loss that the night's benchmark found

`benches/night.sh` joins three organizers within a second, and in four runs of five the third never confirmed the phone. We had seen that once before and blamed the load.
Each join replaces the reader. The replacement was given the phone's age when it was ordered, but began some seconds later, so a phone with no cursor yet was placed that much too late.
Our first guess, that previews had marked those pages as read, was wrong. The reader now counts its wait, and six runs of six passed. A night then took 6.2 to 6.3 s.
