# Reading on without asking

Release 0.7.0 stopped a phone at every change of pace until its member answered. If a city left the whole pace, everyone who did not open the app in the week of notice would get no alerts.
Encrypted reads trust no relay for privacy, and take 55 MB a day where the whole pace takes 194. So there is nothing to ask her.

## The rule

Where her word names no way for some pages, the phone takes the way that trusts no relay, if her word covers its data. That is encrypted reads at the light pace, or whole pages at the whole pace, behind a cache, or if she chose whole reads.
It raises `PaceNotice` in each run until she names a way. Nothing is stored for this: the way follows from her word and the directories, so the keeper and the reader cannot disagree, and no row needed a migration.

| Her word | The change | What the phone does |
| --- | --- | --- |
| The whole pace, 194 MB | To the light pace, 55 MB encrypted | Reads encrypted, and tells her |
| The same, from a cache | The same, 2.4 GB whole | Asks |
| Encrypted reads, 55 MB | To the whole pace | Asks |
| Whole reads, 2.4 GB | Pages three times as often | Asks |
| Light reads, 10 MB | Fewer colluders | Asks, unless a page has three channels or fewer, and so fits her 20 MB |

## Choices

- **Her word covers twice the data that she was shown,** as it already did for faster pages. A strict reading would have needed a second meaning of "agreed". It would also stop a small federation's phones, whose whole pace may take 44 MB.
- **Terms are still stored in the bytes of one light subscription,** for every way. Her own way's bytes are worked out from that. Storing them would have needed a new row, for the same answer while the column's width stays.
- **A way that the phone took never becomes her word.** Otherwise each change could double the data again.
- **An answer for the light pace ends her word for the whole one.** One who chose 10 MB is not moved to 55 because she once bore 194.
- **The data is judged for each version.** In a small federation, encrypted reads are whole pages, which grow with each organizer. Judging only at the change of pace would have let a light reader's 20 MB grow to 55. The price is that such a phone may later ask with less than a week's notice, after it has told her of the change in every run.
- **Completeness counts only if she chose whole reads.** A phone that moves from the whole pace to encrypted reads starts to trust one of two relays not to withhold an alert. The notice says so.

## What it found

The seeded lives in `plans::life` took new paths, and seed 27 accused an honest relay. A late claim about a page that the cursor had passed was held against the version at the cursor. That was there before, and is mended.

Several tests reached the question by moving a tiny federation from the whole pace. They now give the member a word that covers no data, and demand what they did before.
