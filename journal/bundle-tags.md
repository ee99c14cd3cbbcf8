# A bundle's tags are one polynomial

## The problem

[light-cost.md](light-cost.md) left light reads at 47.0 MB a day for a target of 40, and dozing at 14.1 for 12. A digest was 32 bytes a column: 8 of salt and 12 tags of 2.
Each byte of it costs 0.91 MB a day, and 0.34 when dozing, so **it had to come down to 24**. Pages could not grow, and no column could hold fewer people.

Only a bundle has 12 tags. A column of signed segments has room for 8 records, or 9 with next to no text.

## What we built

A bundle's digest is a 6-byte nonce and 12 coefficients of 12 bits. The polynomial passes through one point for each member, which her tag key derives from the nonce.
Segments keep their salt and their tags, in 8 slots. docs/notifications.md has the bytes.

A tag in a slot is compared with all 12 slots, so 3.6 of its 16 bits pay for not knowing which. A point is tested once. That saves 6 bytes, and the other 2 are the end of the salt, which moved to the trailer.
The digest is still the start of a column, so pages, relays, the committee, agents' timing and the judge did not change.

## Why it is secure

An argument on paper, by one model. No cryptographer has read it. It builds on [bundles-security.md](bundles-security.md).

**Authenticity is untouched.** Tags only say where to look. A bundle is still shown only after a voucher for the hash of its whole column.

**A digest is uniform.** Take AES as a random function, and a nonce that none of these keys has had. Then the points are uniform and independent.
For distinct `x` and any fixed later coefficients, the map from the `n` values `y` to the first `n` coefficients is a bijection, so those are uniform, and independent of the `x` and of the rest of the column.
The later coefficients are filler, fields or records, which were already uniform. Two equal points count as one, and leave one more coefficient as filler.

**Drawing again shows nothing.** A nonce is refused if two points lie one above the other, as in one full bundle of 63. That depends only on secret `x`, and the refused bytes never leave the worker, whose timing nobody sees.
The next bytes come from the same hedged generator, so a stuck one does not loop.

**A recipient** knows that the polynomial passes through her point. Given that, it is uniform, so she learns no other point and nothing of whose they are. A member who is not in the bundle matches with probability 2⁻¹², as she does with cover.
No key that a cohort or a fellow recipient holds is ever used for a point.

**Nothing depends on a round, a clock or a counter.** A key used twice in a page, a retry, a restart, a restore and a second copy of an agent all draw fresh nonces, as they drew salts. The links half is as it was.

**What got weaker.** Two bundles of one day have the same nonce with probability 2⁻⁴⁸, where salts had 2⁻⁶⁴.

| If they do | |
| --- | --- |
| Anyone | sees a root of their difference for each member that they share. A random difference has one on average, so it takes about six to stand out. It then shows that both columns were real and for mostly the same people, and not who or from whom |
| A fellow recipient | reads nothing more. Pads, fields and shapes still hang on all 64 bits of the salt |
| A member of both | takes the second for a replay and misses it |

Suppose that the citywide alert is sent twice every day to the same lists, and each of its 50,000 bundles goes out twice. That is 300,000 such pairs a day, and a collision in 2.6 million years.
A leader who loses rounds sees more copies. If it saw 500 of each of a bucket's 200 bundles, its chance would be 10⁻⁷ for that day, in a stall that every agent reports.

**A forger** cannot aim at a member. Under a new nonce any polynomial matches her once in 4,096. Under her bundle's nonce, a copy matches, and any other polynomial agrees with it in at most 11 points of 4,096.
Light readers now fetch in the open any column that repeats six bytes, not eight, so neither uses up her fetches.

The arithmetic has no branch or table that depends on a secret, but for the refusal of a nonce and the match itself.

## The options

Bytes a second are from the formula of `fed show`. The target is 463, and 139 for dozing.

| Design | Digest | Light; dozing | Why not |
| --- | --- | --- | --- |
| Before | 32 | 544; 163 | |
| Tags sorted within a column, by the relay | 29 | 512; 151 | Not enough, and a digest no longer shows a lone alert or a header |
| 4 bytes of the salt, and the time of day | 28 | 502; 147 | Not enough, and 2⁻³² for every pair of records |
| The polynomial, under the whole salt | 26 | 481; 139 | Keeps 2⁻⁶⁴, and misses by 4% |
| Tags keyed by the round, with no salt | 24 | 459; 132 | No shorter than what we built. Two records for one key in a round need a nonce all the same. The links half would have to write tags, with the members' keys, within its fixed 10 ms, and receipts would name other bytes in each round |
| **The polynomial, under 6 bytes** | **24** | **459; 132** | |
| 10-bit coefficients, under the whole salt | 23 | 449; 128 | Six times the matches by chance. A member on 25 rosters would spend three quarters of her fetches on them |
| The polynomial, under 4 bytes | 22 | 438; 124 | 2⁻³², which a stalling leader could meet, and 7 slots for segments |
| The polynomial, keyed by the round | 19 | 406; 112 | As for the round above. It is the only one that could pay for a tick of 1.9 s |

**A wrong guess in light-cost.md.** It put a page's tags as one sorted set at 310 bytes, and so 30 MB. Such a set says that a page has something for her, and not in which column. That takes 4.5 bits more for each tag, and 457 bytes,
which is the same as sorting each column. Fetching by a tag's rank would avoid it, for a query over twelve times as many places.

## What it costs

| By chance, in one column of | Before | Now |
| --- | --- | --- |
| Her own key | 5,461 | 2,731: 8 slots and the polynomial |
| A cohort's key, a voucher's or a text's | 5,461 | 8,192 |

A column that shows a segment's header in its digest has 6 records at most, where it could have 8 beside a text of up to about 60 bytes.
Over lists of 1 to 200, such texts take 1 to 2% more columns. The estimate behind timetables had left that limit out, in format 2 as well, and now counts it.

**We first overlooked what the first row does to a member on 25 rosters.** Matches by chance would have taken 160% of a backlog's fetches, and 150% of a dozing phone's at the default pace, so she would have had to read whole pages.
A tick now has a fetch for every 88 new columns, which puts both back at 80% or less. A phone that keeps up still has one.
A review found that this took the newest 160 pages from 20 fetches to 40, past the 24 that a relay answers ahead of backlogs. They now go as two queries.

| | Before | Now |
| --- | --- | --- |
| Fetches in a wake-up, at `--fit-mbit 400`; at the default pace | 4; 4 | 5; 10 |
| Fetches for 512 pages of backlog | 64 | 128, in two queries, so a relay does twice the sums |
| Bytes for those pages, by formula | 396 KB | 330 KB |

## Measured

| By `fed show`, MB a day | Before | Now | Must | Aim |
| --- | --- | --- | --- | --- |
| Light reads | 47.0 | **39.7** | 40 | 20 |
| Dozing at `--fit-mbit 400`, with its fifth fetch | 14.1 | **11.9** | 12 | 5 |

Whole reads are as they were. experiments/surge-model gives the same columns and the same p99 before and after: 45.0 s for lists, 23.3 for groups, 76.5 for one sender and 91.4 for merged texts.
By its example `phone_costs`, best of three on a crowded machine, a page with nothing for her takes 0.7 µs for 0.4, and drafting 3.7 µs a member for 3.2.

Three replays of an eighth of the city ran on a machine that was short of processor time, so their waits say little. Every answer was right.

| Row | Fetches by columns | Rounds lost | MB a day | Members with one alert, late |
| --- | --- | --- | --- | --- |
| `light-lists` | Not yet | 7 of 255 | 37.8 | 0 of 972 |
| `light-silent`, two relays | Not yet | 45 of 336 | 65.4, with its redials | 11 of 886 |
| `doze-lists` | Yes | 16 of 656 | 9.9, in a run of a few wake-ups | Not counted |

On virtual machines of 8 cores, with release builds and every answer right. The dozing rows and `fit-400` are from before the order of fetches in a log's first 128 pages was mended.

| Row | MB a day | p99, s | Members with one alert |
| --- | --- | --- | --- |
| `light` | 39.7 | 25.2 | None of 1,969 late |
| `light-silent-groups` | 45.9 | 27.7 | None of 1,969 late |
| `light-silent`, three seeds on a quiet machine | 43.6 to 43.9 | 49.7, 49.1, 48.8 | None of 5,657 late |
| The same, beside another replay | 43.6 | 49.5 | 6 of 1,883 late |
| `doze` | 11.7 | **206.7** | p99 109 s |
| `doze-lists` | 10.7 | 185.2 | p99 174 s |
| `fit-400` | 78.0 | 64.7 | |
| `lists`; `groups`; `one-cold`, read whole | | 44.8; 23.3; 76.1 | |

## What is still missed

**Dozing's p99 for groups is 207 s, where the target is 190 and the longer digest had 169.** Members with six or more alerts have 29 of the 1,050 notifications, so they set it. The doubled matches by chance are the likely cause, but we did not show that.

**Both aims, and that no list alert is late.** An alert is late when it needs a fourth fetch and a replica fails too. Her own key now matches by chance twice as often, and a voucher's or a text's a third less often, so we expect about
the same rate or up to twice it. A tick of 1.9 s would hold it for 4 MB more, and 0.3 are left. The next step is the last row of the options.
