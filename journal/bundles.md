# Record format 3: bundles, leading segments and a better text model

## The problem

With the uplink fixed at 2,350 wire bytes a second and six lanes at most, format 2 missed four musts: lists took 52 s for 46, standing groups 25.6 for 23.5, one sender's list 87 for 80,
and merged texts 107 for 100. Two of them pull against each other.

- **Groups** are a column for each of 273 organizers, so only more columns help. It takes 22, of at most 205 bytes, and a text must still fit one.
- **One sender** has six columns a round, so only more records in a column help. It takes ten. At 204 bytes format 2 holds eight.

So no width, order or packing could meet them, and we made a format. journal/bundles-security.md argues that it is safe.

## Method

experiments/surge-model plays 32 buckets through the real packers, timetables and classes, and real readers verify every notification. Figures are **modelled p99 in seconds** unless they say replayed.
experiments/text-coding/account.py splits a bucket's bytes by the packer's arithmetic, and comes within one column of the model. contexts.py, beside it, has the text models.

## Where a bucket's bytes go

Lists of 30% of each roster: 2,343 recipients and 273 alerts.

| KB | Format 2, 224 × 20 | Format 3, 204 × 22 | The floor |
| --- | --- | --- | --- |
| Records | 37.5 | 28.2 | 31.1: 15 bytes each, but for an alert's first |
| Tags | 4.7 | 4.7 | 4.7 |
| Vouchers and links | 4.1 | 4.0 | 0 |
| Proofs and salts | 21.2 | 19.8 | 13.1: one for each alert |
| Texts | 26.3 | 23.5 | 23.5 |
| Ids, times and flags | 4.1 | 4.1 | 4.1 |
| Headers and trailers | 1.9 | 2.2 | 0 |
| Empty room in part-filled columns | 18.9 | 16.9 | 0 |
| **Columns** | **118.6**, in 529 | **103.2**, in 506 | **76.5** |
| Page headers (16), certificates (134) and TLS (22), for each page | 4.5 | 4.0 | 2.9 |

The slowest 1% are 23 people, who can have the last 23 columns. The other 483 are 22 pages, or 43.9 s. The first page comes after 1 s on average and not 2, and a page takes 0.4 s to reach a phone, which makes 43.3.
The model gives 44.3. Of that second, 0.3 s is timetables, which leave the last pages unfilled, and the rest is columns for several people that come among the last.

The floor is about 33 s, with no room empty and one proof for each alert, which columns of one width cannot give. **So the aim of 34 s needs keys.** For groups the floor at 22 columns is 22.1 s. For one
sender, 17 bytes each through six lanes take 65 s. For merged texts, 51 bytes each and the texts take about 70 s.

## Each change in turn

| Design | Width × columns | Lists | Groups | One sender | Merged |
| --- | --- | --- | --- | --- | --- |
| Format 2 | 224 × 20 | 51.9 | 25.6 | 87.2 | 107.3 |
| Only narrower, which needs no new format | 204 × 22 | 53.2 | 24.9 | 98.0 | 121.8 |
| Bundles | 205 × 22 | 48.0 | 24.7 | 74.5 | 97.2 |
| And the text model | 205 × 22 | 45.9 | 23.3 | 74.3 | 90.9 |
| And leading segments | 205 × 22 | 44.1 | 23.1 | 74.3 | 89.8 |
| **The product** | **204 × 22** | **44.3** | **23.1** | **74.3** | **89.8** |
| Format 3 | 226 × 20 | 44.0 | 25.5 | 69.0 | |
| Format 3 | 215 × 21 | 44.1 | 24.3 | 73.3 | |
| Format 3 | 196 × 23 | 45.1 | 22.3 | 81.0 | |
| Format 3 | 188 × 24 | 45.5 | 21.5 | 82.5 | |

Only 22 columns meet all four. 204 and not 205 keeps the uplink's spare sixth, and still holds any 280 bytes with an expiry and a correction in two columns.

**Bundles.** The plan was one proof over several columns, for 7%. Every recipient would have needed all of them, and a light reader would have fetched them all. A tree needs only her own column, the voucher's and the head, and the voucher is
nothing new: it is a cohort's record, for a cohort that lasts one column. With no proof to name, the first member's pad can be the secret, so she needs no record. Eleven fit with 16-byte records, which is 9.8 a column
with the vouchers and, by arithmetic, 81 s for one sender. **The twelfth cost a byte of the secret, which has 120 bits.** The other ways to find those three bytes were tags of 14 bits, which match by chance four times as often, and a 5-byte salt.

Bundles are drafted before their voucher. At first a long list therefore showed nobody anything for up to nine columns, which the agent's tests caught. Now its head goes first, with members' own records, and the rest arrive 96 at a time.
`lantern check` then caught the same in merged texts, where only 34 of 75 alerts saved anyone within a trial's three rounds. A long merged list's head now follows its first bundle. Express alerts use none, since each standby copy would need a voucher.

**Leading segments.** A proof is 32 bytes and 16 of hash. Format 2 hides the 16 in the records. Here they are a hash of the commitment, whose first half is the salt, and the first record goes: 8 bytes off every head. We added it last, when lists
stood at 45.9 and no change of order moved them by more than 0.3 s. A byte off each alert is worth 0.2 s.

**The text model.** Mean coded bytes of 280. MPL is a licence, and the rest are GLib's messages. None of those is in any primer.

| Contexts | workload | MPL | en | es | zh_CN | ru | ar | hi | de | ko |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 bytes: coding 3 | 96 | 112 | 117 | 122 | 137 | 93 | 94 | 72 | 134 | 129 |
| The same, and lists of common words | 90 | 110 | 115 | 118 | 127 | 91 | 92 | 72 | 138 | 133 |
| 6 bytes, and the words | 88 | 109 | 113 | 115 | 127 | 88 | 89 | 68 | 136 | 133 |
| 5 characters, and the words | 87 | 110 | 114 | 116 | 126 | 86 | 88 | 65 | 137 | 136 |
| 5 characters and the script, with no words | 91 | 109 | 112 | 116 | 127 | 87 | 88 | 65 | 128 | 121 |
| **5 characters, the script and the words: coding 4** | 86 | 109 | 111 | 114 | 120 | 84 | 86 | 64 | 133 | 127 |

We expected the words to be the gain, and half of it came from saying which script the last character is in. Weighting words by their rank gained nothing. The words cost German and Korean 5 or 6 bytes, and are kept for Chinese, which
must fit 133. The lists are model-written, lean towards what organizers write about, and their author had seen one of the workload's texts. The workload is model-written too, so **its column flatters the model**: the others gain 1 to 12%.

## Other texts and other lists

Format 2 → format 3.

| Load | No keys | Standing groups |
| --- | --- | --- |
| The workload, to 10% of each roster | 26.1 → 23.5 | 19.1 → 17.4 |
| To 30% | 51.9 → 44.3 | 25.6 → 23.1 |
| To 60% | 81.0 → 69.8 | 27.5 → 24.8 |
| GLib in the six languages, to 30% | 53.7 → 47.3 | 27.5 → 25.1 |
| The licence | 54.0 → 48.2 | 25.6 → 23.4 |
| German | 60.6 → 55.2 | 34.5 → 34.4 |
| Korean | 59.4 → 53.7 | 31.0 → 31.7 |

The musts for lists and groups hold on the workload's texts, and not on most of these. German and Korean often miss one column at either width.
The review tried six languages that have no word list. Their texts were 1% shorter and lists 10% faster, but **standing groups were 7% slower**, 35.9 s for 33.4, since more texts spill past 204 bytes.

## Subset keys lost

The model gives every subset of a block its key beforehand, as a cohort. Shown, with saved in brackets.

| Block | To 10% | To 30% | To 60% | Keys that a member tries |
| --- | --- | --- | --- | --- |
| Format 2, none | 26.1 | 51.9 | 81.0 | 0 |
| Format 2, 3 | 25.3 (28.0) | 43.8 (57.8) | 54.4 (100.9) | 3 |
| Format 2, 4 | 25.0 (28.1) | 41.3 (58.6) | 48.0 (101.2) | 7 |
| Format 2, 6 | 24.0 (28.3) | 37.3 (60.0) | 41.1 (98.9) | 31 |
| **Format 3, none** | 23.5 | 44.3 | 69.8 | 0 |
| Format 3, 3 | 22.5 (25.8) | 39.4 (52.1) | 51.5 (91.8) | 3 |
| Format 3, 6 | 21.8 (26.2) | 34.3 (55.4) | 38.2 (88.5) | 31 |
| Format 3, 8 | 21.4 (26.3) | 31.6 (55.1) | 34.4 (86.3) | 127 |

Blocks of 3 need no new format and would have met the must for lists, but no other: they do nothing for groups, for merged texts or before keys are out. They take 4 key columns for 3 members, where a cohort takes one for 8. That is about 11,000 columns in a bucket, or 18 minutes of
full pages every week, and full pages are what the privacy claim needs to be rare. With tokens, blocks of 6 take about a column for each member, a second new kind of message, 31 more tag searches and tags of 4 bytes, which would undo the bundles' twelfth record.
A recipient would also learn, alert by alert, which of her block were sent it. They are the only way that we know to 34 s, and were not built.

## Set aside on paper

| Design | Why not |
| --- | --- |
| Tags only in the digests | 4%, but pages, relays' storage and the committee all change, and agents upload the tags anyway. |
| A time of 4 bytes, or an id of 6 | 0.4 s each. A short time is wrong for an alert that was held for weeks, and short ids collide within a busy organizer's outbox. |
| Vouchers in bundles of their own | 2% for one sender, for a fourth fetch, and more than 64 pseudonyms under one record. |
| A voucher that must be published before its bundle | Readers would hold nothing unverified, but two columns would wait in turn, at the tail of a surge. |

## What it costs

| | Format 2 | Format 3 | How we know |
| --- | --- | --- | --- |
| A page's digests | 520 bytes | 704 | Twelve tags, in 22 columns |
| A light reader's day | 38 MB | 44 | Replayed, through a surge |
| Her fetches for an alert to a long list | 2 | 3 | A unit test |
| Building the text model, once | 16 ms, 4.4 MB | 51 ms, 9.7 MB | The example `phone_costs`, best of three on a crowded machine |
| Verifying and decoding, for a long list | 0.3 ms | 0.7 ms | The same. A voucher has 64 pseudonyms |
| A page with nothing for her | 0.5 µs | 0.5 µs | The same |
| Drafting, for each member | 5.1 µs | 2.4 µs | The same |
| The columns that a two-lane agent uploads | 448 bytes a bucket | 408 | |
| The committee's products of lanes and page bytes | 4,480 | 4,488 | |

The light reader's data is the real price. About 700 lines of code are new.

## Replays (measured)

These came before the review's fixes and the rule that a long list's head goes first, which moved the model's lists by nothing and one sender by 0.3 s.
An eighth of the city, by `SLICE=8 benches/targets.sh`, on 8 cores with two such runs at a time and a dev build. One run each, with every answer right. Pages are 2,330 wire bytes a second. Phones counted 2,319 to 2,372 over these short runs.

| p99, seconds | Must | Modelled | Replayed | Until saved | Without keys | The keys took |
| --- | --- | --- | --- | --- | --- | --- |
| `lists` | 46 | 44.3 | 44.9 | 44.9 | The same | |
| `groups` | 23.5 | 23.1 | 23.4 | 51.9 | 44.9 | 288 s of pages |
| `one-cold` | 80 | 74.3 | 74.2 | 74.2 | The same | |
| `one` | | 2.3 | 2.4 | 76.0 | 74.2 | 166 s of pages |
| `merged` | 100 | 89.8 | 93.9 | 93.9 | The same | |
| `light-lists`, which lost 3 rounds | 60 | | 55.3 | 51.9 | The same | |

In use each key also waits its secret time, so 99% are out after about 20 minutes. The aims were all missed but that for saving. Groups meet their must by a tenth of a second.

## A member of many groups

A phone kept two keys for each audience and 32 in all, and dropped the oldest. With 20 groups that had each been renewed, that was the live key for everyone. It now drops a key that a newer one of its audience outdates, before any
other. A member of more than 32 audiences of one organizer still loses the oldest, and sees those alerts by her own record.

## A bundle that was saved and never shown

In a replay on 48 relays with overloaded agents, 12 of 1,200,600 notifications were reported saved and never shown. They were the first 12 of a list's 30 in one bucket: one bundle.

**The cause.** A reader spends a bundle on the first voucher that she verifies, and then waits for the head that it links to. The packer counted only the vouchers that receipts reported. But a draft that is taken back can
be published all the same: the links may take it from the handoff while its table is being refilled, its receipt may be skipped, or a relay that saw it may publish it. So:

1. A voucher goes in a follower that links to a head.
2. That head is lost, or only a freshly salted copy of it is published. The follower is taken back, and yet is published.
3. The voucher is signed again, in or under a new head, and is saved. The packer reports the bundle, while its members wait for the first head.

A member's own record is safe from this, since each one that she opens waits by itself. The replay's pages were not kept, so we did not see these steps in them, nor which way the follower got out. Played to a packer, they show 18 of 30, as it did.

**How we found it.** We suspected the count of vouchers, which is sound: each is in one draft at a time. The older property test never published a draft that it called missed. The one in
crates/notification/src/tests/fates.rs does, and gives each copy of each column its own fate. With one receipt in twenty lost, it first failed after some hundreds of seeds. With more lost, and stray copies published late, it fails at the eleventh.

| Fix | |
| --- | --- |
| **A bundle depends on every head that a voucher of it was ever signed with.** If that head is given up, or there are two, its members go in a new bundle | Chosen. It holds whatever is published, and for every reader that follows the docs. It costs a column for each such bundle, only after a head is given up |
| Readers keep a bundle until its text is whole, and follow every voucher | Saves that column, but changes what every reader stores and what a light reader fetches |
| Empty the handoff before taking a draft back | Closes one of the three ways, and loses offers while tables are signed |

**The rule:** whatever a relay may have seen may be published. A miss says only that nothing may count on it. We first said "whatever has been signed", which cost many columns: see [lost-rounds.md](lost-rounds.md).
