# A review of bundles' tags and of light reads

One model, which wrote none of the code, reviewed [bundle-tags.md](bundle-tags.md) and the changes of [light-cost.md](light-cost.md) in about ten minutes. No cryptographer has read either.
It found no fault in the construction, and two in how a light reader fetches. Both are mended.

## Faults

| Fault | How it showed | The mend |
| --- | --- | --- |
| A returning phone's newest 160 pages went from 20 fetches to 40. A relay answers only 24 ahead of backlogs, so they queued behind those | From the constants | She sends two queries |
| In a log's first 128 pages, every text counted as wanted from page 128. It went behind all later records, and newest first | With real processes. Of seven list alerts, a light phone showed the first one last, 41 s after it was saved | A text there is ranked by its own page. Five alerts then came in order |
| The threat model left out that a member of two bundles with one nonce misses the second | From the journal | It says so, with the rate |
| The administrator's page still said that format 2 saves a sixth | By search | Rewritten |

A replay from before the second mend, whose surge fell in those pages, measured the wrong order.

## The argument

| Question | Answer |
| --- | --- |
| Is a bundle uniform to a relay, a seat or another organizer? | Yes. The fit changes only the first coefficients, one for each distinct point, by a bijection from the secret values. It runs after the fields and records that a short bundle has in its digest |
| To a fellow recipient? | Yes, given her own point. The bundle's secret gives her pads, and no tag key |
| Does a refused nonce show? | No. The refusal depends on secret points, and the whole column is masked afresh. The published nonce is uniform |
| Do the moved salt bytes matter? | No. They are random, and pads, fields and the shape hang on all eight. The check and the bundle's key cover them |
| Can a copied nonce hide an alert? | No. A nonce counts as done only for one enrolment, once its voucher verifies, and only for later pages. A copy with another end of the salt does not open |
| Can it use up her fetches? | As a copied salt could. Within the reach, copies after the first are read in the open. A leader that keeps bundles from lost rounds still costs her a fetch for each |
| Is 2⁻⁴⁸ counted rightly? | Yes: 300,000 pairs a day give 2.6 million years. Lists that differ make up to 12 times as many pairs that share some member, so a missed alert is that much likelier |

Two trials in code, which are not kept:

- 20,000 bundles each of 1, 2, 3, 7, 11 and 12 records, some with fields or with a key twice. Every byte's χ² was between 186 and 349, for 255 degrees of freedom and 1,428 bytes tested.
- A bundle's first 6, 8, 24, 196, 198, 200 or 203 bytes were published before and after its voucher, and the true bundle last. All 12 members still wanted it, and showed its alert once.

Honest columns now repeat six bytes within a reach about once a year in a city. That costs the bucket's light readers one open read.

## Light reads

The number of fetches, their split into queries and the hurried dial depend on pages, the directory, failures and round trips. What the member wants decides only which columns are chosen, a dozing phone's order of cohorts included.
Every fetched column is checked against its page's root. A page without a certificate rests on two replicas until the next one, as before. The wider leaves of the query tree use an independent word for their second half.

## Changed tests

| Test | Verdict |
| --- | --- |
| The fetches that lead a light reader to a text | It now counts matches by chance apart, and pins both numbers. As strict |
| Forged, spliced and flipped bundles | The same attacks on the new bytes |
| The price after `fed upgrade` | Stricter |
| A correction after a cancelled one | One more round before it, which its premise needs. It now also asserts that the cancelled one reached someone |

## As a user

Six relays, one agent and 60 members ran on loopback. A federation went from format 2 to 3 with seven list alerts queued, one of them merged. Whole, dozing, light and light-dozing phones showed every alert once, as did three light phones that came back later.
For the city, `fed show` gave 39.7 MB a day for light reads, 39.9 in format 2, and 11.9 for dozing at `--fit-mbit 400`.

Two things were left as they are:

- A light phone with a queue of wanted columns says `CUT OFF`, though its connection is sound, and the member's page tells her to check it.
- A light-dozing phone finishes about one alert to a long list in each wake-up, however many fetches its first query has, since the two that follow have one each. The third of three took 118 s.

## Not checked

The Python reader and the vectors were not run. Nor were replays, a relay under load, failures with real processes, or any count of bytes on the wire. The new estimate of a linked head's columns was only read.
