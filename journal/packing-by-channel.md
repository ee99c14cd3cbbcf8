# Packing by channel

## The problem

At the light pace a phone reads one column of each page for an organizer. So the agent must put all that she needs in that column, and a wasted one costs everyone in the channel 4 s.
One sender of 600,000 has 18,944 channels, where she had 256 buckets.

The sender now has a table for each channel, and the whole pace is the case of one channel in a bucket. Channels are counted among her own, so another organizer's new size changes nothing for her.

## A change of her channels

| Option | Result |
| --- | --- |
| On paper: move only those whose channel changed, and let the old tables run on | Each old table must then withhold "saved" from those who left, in columns that are signed or out already. That is a second kind of abandoning, for a rare event |
| Chosen: make a new sender, as for a new width or era | Everyone whom an alert is unsaved for starts again, moved or not. That repeats the alert's text and the last page's columns, and phones drop repeats. A plan goes only into an offer with the same channels, and a receipt counts only under a version that has them |

The roster keeps each person's channel in memory, and is read again at a change. A whole start with 600,000 people took 4 s in a debug build, which bounds that.
A cohort's channel is not stored: it follows from its members, and a cohort that is split is retired. So the store's format is unchanged, and a change while the agent was off needs no code of its own.
Until new keys are out, the groups of split cohorts go at a list's pace. Using a split cohort in each of its channels was set aside on paper, since 64 people over 74 channels gain nothing.

## Pages that would have been wasted

These were found by reading the packer with one lane in mind. They have tests in `worker/tests/channels.rs`, and were not timed one by one.

| Waste | Now |
| --- | --- |
| Records that landed four pages from their text went again, for a returning phone's sake. That befalls every channel with four bundles, or 37 to 48 people | Not at the light pace, where 128 pages of backlog are 57 kB |
| An express column's standby copy went before the alert's second column | On a rota a copy goes after the other columns of its rank |
| If receipts always come after the next offer, each column that can be copied was | The copy waits as much longer as the last receipt trailed, up to two pages |
| A leader that loses every other page would get a head in each lost page, and its follower in each good one, for ever | An overdue column is copied if the next one depends on it |

## Waits on a slice

These are replays of 8 buckets with their full load and rosters that overlap, on 8 relays with pages every 4 s. Each is one run of a debug build, with every answer right.

| p99 of all, and the longest lone wait, in seconds | With 13 lone alerts | With 400 |
| --- | --- | --- |
| Standing groups | 4.6; 6.0 | 8.5; 10.3 |
| Lists from all | 9.1; 6.1 | 10.8; 10.2 |
| One sender's list | 20.2; 7.5 | 28.0; 10.6 |

The runs with 400 came first, and missed the targets for groups, for one sender and for a lone alert. But 400 is the whole city's number, and a slice's part of it is 13.
Each lone alert takes a page or two from everyone else in its channel.

## One sender of 600,000

`surge --light` sends 280 random letters to all through six relays, so a shard has 3,182 of her channels. By the count of columns, the fullest channel needs about eight pages, or 32 s.
These are debug builds on eight cores that other work shared. The time is until the last is saved, and is read only between lone alerts, about every 8 s.

| | All saved | CPU |
| --- | --- | --- |
| First version, two runs | 98 s, 100 s | 91 s, 108 s |
| With both changes below, one run on a quieter machine | 39 s | 53 s |

The guess was that signing would be the limit, but in a sample of 6 s the signers were idle nine tenths of the time. A profile showed two other things.

- The worker had 43% of the samples, much of it in planning the whole shard's offer again after each 56 tables. It now amends the last plan for the channels that changed.
- Another 23% were signers waking each other, since they took the store's lock twice for each person. They now take it once for a channel.

The two were not timed apart. Reading 600,000 pairs from the store, on one connection, is what is left of the serial work.
