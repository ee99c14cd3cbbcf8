# What light reads cost, and the least that they can

[light-tick.md](light-tick.md) ends with four targets missed: 46.6 MB a day for 40, 2.0 relay cores for 1.5, dozing at 14.1 MB and 191 s for 12 and 190, and one list alert in a thousand late.
This entry is about all four. It missed the two targets in bytes, and the first section shows why. [bundle-tags.md](bundle-tags.md) then met them with shorter digests.

## Every byte

By the formula that `fed show` uses. Bytes a second, both ways, as TCP payload.

| | The default: 22 columns, a tick of 2.4 s | Dozing at `--fit-mbit 400`: 8 columns, 4 fetches a minute |
| --- | --- | --- |
| Salts, 8 for each column | 88 | 32 |
| Tags, 12 of 2 bytes for each column | 264 | 96 |
| A page's root, round and width | 10 | 10 |
| **Digests, and MB a day** | **362; 31.3** | **138; 11.9** |
| The rest of each fetched column, 172 | 72 | 11 |
| Its Merkle path, 80 or 48 | 33 | 3 |
| The query, 91 or 81 | 38 | 5 |
| TLS records, 22 each | 27 | 3 |
| The frames' fields | 10 | 1 |
| Certificates | 2 | 1 |
| **All, and MB a day** | **544; 47.0** | **163; 14.1** |
| The target | 463; 40 | 139; 12 |

Replays measured 46.9 MB by the row `light`, with a p99 of 24.5 s, and 14.1 by `doze`. The minute or so of a surge with two relays silent comes to 51 to 53 MB a day, for its handshakes and repeated ticks.

Certificates are already rare, each replica already expands a seed, and only one answer already comes down. All framing together is 3.2 MB.

**The digests cannot shrink without a new record format.** Salts and tags are random, and a phone must test every slot under every key. So dozing at this pace has 1 byte a second left for its fetches, and the aims of 20 and 5 MB are below the digests alone.

**The fetches cannot come less often.** An alert to a long list is three columns, each found from the one before, and about one in a hundred also meets a tag that matches by chance. A fetch is 343 bytes with no framing at all.

| Fetches in any 10 s | What that holds | With no framing, MB | As built |
| --- | --- | --- | --- |
| 2.4 | Standing groups and lone alerts. Most alerts to long lists are late | 38.5 | 40 |
| 3.2 | A long list, with no failure and no match by chance | 40.9 | 43 |
| **4.2** | A long list, with either | 43.8 | **47** |

So under format 3 a federation can have 40 MB or the 10 s, and we kept the promise. Format 2 gives both at 39.9 MB, and `--pace 6` gives dozing at 11.3.

Set aside on paper, with what each takes off the 81 bytes a second that are too many:

| Option | Saves | Why not |
| --- | --- | --- |
| Tags under half of the salt, so that digests carry 4 bytes of it | 42 | A new format. Two tries of one column would show the same tags once in 2³², which ε = 0 does not allow |
| A third replica deals the queries for random columns, and the phone sends only an offset | 37 | Any two of three could then compare notes, where it is one pair |
| Only 14 bits of each tag in the digest | 32 | Four times the matches by chance, so a fifth fetch, which costs more. Each bit saves 16, and a fetch more in 10 s costs 43 |
| Frames outside TLS, under a stream cipher | 27 | A channel of our own, for less than the packets' headers, which this measure leaves out |
| Merkle nodes of 10 bytes, salted with a hash of the whole page | 12 | A new head, and 2⁸⁰ to forge a column where it is 2¹²⁸ |
| Frames with no inner lengths, and pages named by their difference | 7 | A second encoding of every frame, for 1% |
| Ticks locked to the pages' arrival | 7 to 10 | A bucket's phones all tick at once, which costs the time that it gains |
| A look-back of 64 pages | 4 | The packer would resend texts sooner |
| A check between the two replicas in place of the path | None | It needs a query four times as long, and two liars could hide alerts unseen |

It takes three of the first five, and each of those gives up some privacy, proof or time. **What would do it is a format whose tags do not depend on the column:** one tag for each key and round, with the page's 264 sent as a sorted set.
At today's rate of false matches that is 310 bytes a page for 704, so 30 MB a day, and about 7 for dozing. Columns would have to be made for one round, and an organizer could use each key once in a page.

The one saving that we built is a query tree with a level less and wider leaves: 91 bytes for 97. It pays for a third of the shorter tick.

## Why lists were late

We had put it down to bad luck with a tag. It was mostly the order of fetches, and the fault test had hidden that: it put the member last in her list, where she gets no bundle.

| Change, each on top of the last | The longest wait in the simulation |
| --- | --- |
| Before: 25 bundles after a full look-back, and no fault | 12.7 s |
| The voucher that is nearest to the bundle first | 10.2 s |
| The same for the text, and all of its header checked | 7.7 s |
| And a tag that matches by chance before each | 10.2 s |
| A tick of 2.4 s | Under 10 s |
| No planted tag, but two replicas silent together | 11.1 s |
| The second gets only a round trip to take the connection | Under 10 s |

- **A bundle's key is tried on 128 pages of 264 slots**, so it matches by chance in two searches of five. The oldest match went first. A text's mark did the same in one of ten, since only a byte of its header was checked.
- **Two silent replicas** cost 1.5 s and then 2 s. A replay showed it: all late alerts had been saved just before the fault, and phones were still dialling 9 s after it.

Still late: four fetches with a failure, five without, any text of over four columns, and bursts. Five alerts at once would need a tick of 1.9 s even for standing groups, which is 51 MB.

Replayed by `DEAD=2 SLICE=8 benches/targets.sh LANTERN light-silent`, on virtual machines of 8 AMD EPYC cores. Every answer was right in every run.

| Build | The machine | Members with one alert | Late | The longest from saved to shown |
| --- | --- | --- | --- | --- |
| Before, three runs | Quiet | 5,657 | 6 | 12.2 s |
| The order and the tick; unoptimized | Shared with two other replays | 1,883 | 16 | 12.2 s |
| The same | Nearly quiet | 1,883 | 0 | 9.4 s |
| And the hurried dial, timed by the last dial | 96% busy with two others | 3,880 | 147 | 23.4 s |
| The same | Shared with two others | 3,880 | 14 | 13.6 s |
| The same, three runs | Five cores to itself | 5,649 | 1 | 10.006 s |
| **The product**, timed by the last fetches; two runs | Quiet | 7,760 | **1** | 10.7 s |

So one in a thousand has become about one in seven thousand, which is not none. Both waits fit four fetches and the fault, though the record does not say what a phone fetched.
With standing groups and the same fault, none of 2,068 notifications was late, not even for members with six or more: the longest took 6.5 s.
Holding four fetches and a failure takes a tick of 1.9 s and 4 MB more. The shared runs show that the margin is thin: a failure costs two handshakes, and relays or phones that are short of processor time take seconds over them.

## Dozing

A dozing phone wakes to find both the cohort's column and her own record, and her own went first: a bundle and a voucher for each alert, where the cohort's column alone shows it. Two ticks in a row also could not finish a chain of three.
The same four fetches are now two, one and one, and cohorts go first until too many of their columns have held nothing.

By the row `doze`, one run each, with every answer right. Four of the 1,000 phones were on 25 rosters and had 29 of the 1,050 notifications, so **they set the p99**. In the whole city such members have about 1.2%.

| Build | Live phones | p99 | For members with one alert | For those on 25 rosters: median; longest | MB a day |
| --- | --- | --- | --- | --- | --- |
| Before, from an earlier run | Not recorded | 191 s | | | 14 |
| Cohorts first, until six columns in the reach hold nothing | 1,000 | 371 s | 108 s | 339 s; 519 s | 14.1 |
| **The first slot and the others counted apart** | 1,000 | **169 s** | 105 s | 135 s; 469 s | 14.1 |

The first try was worse than nothing for a member with 50 cohorts' keys. Those match two tags by chance in each wake-up, which used up the allowance, and wasted fetches that her newly delivered keys needed.
Eleven in twelve of such matches are past the first slot, and most cohorts' records are in it. The second run's keys also took 19 minutes to go out, for 14, which eased her queue. We did not separate the two.

Lists, by the row `doze-lists` with 250 phones, took 191 s, and 163 s for members with one alert.

## The relay's cores

**The benchmark was a large part of the miss.** It gave each phone a thread, so the relay paid to wake 3,500 of them, and it reached three quarters of the rate. Phones are on other machines.
It now has 8,500 connections on two threads that look every millisecond, reaches the full rate, and counts the uplink's pacing, which it had left out.

| `cargo bench -p lantern-serve --bench light_readers`, on 8 quiet cores | µs a tick | Cores for 41,667 phones |
| --- | --- | --- |
| Before, by the old benchmark, every 2.5 s; 3 passes | 109 to 118 | 1.8 to 2.0 |
| Before, by the new one, every 2.4 s; 9 passes | 77 to 92 | 1.33 to 1.60 |
| **The product**; 9 passes, alternating with those | 53 to 69 | **0.92 to 1.20** |

So the relay itself gained 27%. The steps were timed beside other runs, and the benchmark changed between them, so only their direction counts:

| Step | µs a tick |
| --- | --- |
| Before | 70 to 91 |
| A bucket's readers, batches and links on one thread, which takes up its work every 2 ms. Blocks aligned to cache lines | 62 to 70 |
| No task for a partner's fetch, one timer for three, and tables of four blocks' sums. Pacing is counted from here on | 74 to 77 |
| The same without the tables | 55 to 63 |

The sums took 6 µs a tick with tables or without, and tables made a lone query much slower. We then guessed that a pass waits for memory, and loaded each strip ahead. That gained nothing either.

| Where a tick's 60 µs go, by `perf` | µs |
| --- | --- |
| The kernel: one read, two writes, and on loopback their delivery to the phone | 28 |
| The sums: two queries of 1,670 blocks | 6 |
| The allocator and copies | 4 |
| TLS, expanding and masking queries, tasks and timers, none of it over 1.3 | 22 |

The aim of 0.7 core is 40 µs. Three system calls on a cold socket and the sums take 34, so it needs fewer calls: io_uring, or sums and digests in one write, which adds a tick to every alert.
A real relay has about 20 partners where the benchmark has one, and five times the connections, so its caches are colder. No relay has been run with 41,667.
