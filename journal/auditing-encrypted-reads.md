# The phone's side of encrypted reads

## The problem

An encrypted answer is checked by one partner's voucher, and by nothing that the phone decrypts. Two things follow. The reader must never learn what a row holds, or a relay could spoil one channel and watch.
And two relays can withhold alerts, so the phone must audit them, and make good what they withheld. [The threat model](../docs/threat-model.md#what-two-liars-can-do-to-encrypted-reads) has what is left.

Unless it says otherwise, a figure here is computed for a city: 111 kB a page, 2.4 kB an answer, and a page every 4 s.

## One subscriber, two ways

A pair is a team of two, so the light reader's deadlines, lines and ranking of teams serve both ways. 36 of its simulated tests run again with encrypted reads, with the same limits and half the seeds. One of them counts a team's members, and was told to expect two.

| Where to decrypt | Verdict |
| --- | --- |
| In the reader, in constant time | Simplest, but the rows would then pass through the network's thread, where any later branch on them is a leak |
| The keeper makes the question, and the reader only carries it | The reader would wait for the keeper at every new layout and network, and the keeper's speed depends on what it finds |
| **The reader asks, and each page carries its ciphertext and secrets until the keeper looks into it** | Chosen. The reader knew her channels already. A page drops the secrets once it is read, so the look-back keeps none |

Between a browser's workers, each step's parcel has every answer and secret once. Keeping secrets in the keeper across parcels would save 8 kB a step, and break whenever a report is dropped.

The phone's own generator keeps a buffer, so questions take the system's. Simulated phones do too. Their tests stay repeatable only because nothing depends on a question's bytes, which is the claim.

## Audits

| What is drawn, once in 1,000 | Data for one audit | Audits in a night's backlog |
| --- | --- | --- |
| An answer, even a run of 32 pages | 3.5 MB | 0.2, so four nights in five go unchecked |
| A page, with the parts that it touches | About 500 kB, or a third more for the whole backlog | 7 |
| **A part of an answer** | About 390 kB, or a ninth more | 3 |

A part depends on 512 bytes of each row, so the other pages of its run can be anything. Only an answer that brings a page which she lacks is drawn for. Otherwise one front could replay an answer until audits piled up and counted as stalled.

**A stall.** Our first thought was a timeout of a minute. But 2,000,000 phones begin 500 audits a second, so five minutes of overload would have 120,000 of them read a day again, which is 3.6 TB. An outage of her own network would do the same.
So she tries every replica, and only new pages count as time: an audit fails after 150 of them. That gives liars nothing, since any honest replica ends the stall in seconds.

**A restart.** A pair can stall an audit until the app is closed, and a closed app is the ordinary case. Counting that as a failure would punish everyone who closes the app during a backlog. So a pending audit is stored, with its question, which holds no secret.

**Midnight.** A phone erased a day's keys with the first page of the next. A pair that lied in the last hour would usually be caught when nothing could be read again. Keys are now kept for 5,000 more pages, which leaves a pair that always lies a chance of e⁻⁵.
Keeping them for the pair's whole day would close that, and give a thief a further day of deleted alerts at any hour, where this gives her one for five and a half hours in 24.

**A wrong voucher** cannot wait for the whole page, which may be slow. She drops both relays at once and asks another pair. The page then only clears the partner.

## A front that wants its accomplice

The rule is to drop a front that calls her partners silent while she can reach them.

| Way | Verdict |
| --- | --- |
| Dial the partner, to see | When a relay is overloaded, a sixth of all phones would dial it. It also shows her address to one more relay |
| Leave the front at once | Nothing is steered, but a relay's death moves twice as many phones in the same seconds |
| **One stand-in, and leave within 90 s** | Chosen. She leaves whether or not the partner can be reached, so no probe is needed, and the second wave is spread out |

Reading the light reader's code showed two more ways to steer. It draws new partners for every sharing, so a front could end sharings, blamelessly, until she drew its accomplice. The draw now lasts as long as the question.
A front can also leave keys out of its list, and she then takes another front.

Two things failed in the simulations. Ranking her old partner first only just after a failure had her move again at the next review, with a new upload. It now takes the place after the front in her order.
And the review took her back to an accusing front after three minutes, which gave it another draw. Both relays of a quarrel now go to the end of her order.

## Backlogs

A light reader leaves a front that has not finished a backlog in 8 s, and is patient only at the third. A night of encrypted answers takes longer than that at an idle pair, and in a crowd a replica tells her to come back in up to 90 s.
Patience from the start would let one liar hold old alerts back for minutes. So the first pair gets 8 s, and 3 ms for each page. She then moves once, to two other relays, and is patient there. In a crowd that costs each phone one more upload of 38 kB, beside a night's 10 MB.

Blocks go newest first, so that phones which return together ask for the same ones, whenever each of them left. She must then hold the night in memory until its oldest page has come. A backlog across a change of layout goes oldest first, since only pages in order show where a layout ends.

Preparing a night takes each of two relays 12 to 14 core-seconds, and with random pairs every relay prepares all its 32 buckets. So a phone that has been away for 1,000 pages takes a public pair, and a relay prepares about 11.
Fixed pairs in rotation would give two liars who happen to be neighbours a bucket on one day in three, so the pairs are hashed from the day. The price is that these phones ignore the relays' uplinks in choosing a front.

## A light reader's fallback

Where no majority can answer her, a light reader read whole pages, for six minutes of her spare data. A pair takes a forty-fifth of that for each page, so the same data lasts about four hours.
It starts on the same evidence and after the same wait as whole pages did, so an overload does not start it. It cannot help a replica that is alone with a page, so `old-disks-hide-holders` stays open.

## Testing

Audits are too rare to wait for. The first tests ran 4,000 pages each, took minutes on a busy machine, and one met no audit at all. The simulated phone's coins can now be loaded to audit at a given time, with no hook in the product. One slow test keeps fair coins.

On real processes, six relays served 100 phones with 48 channels, in a debug build on a busy machine, once each. All 6,010 notifications were right in each run.

| Run | From saved to shown, slowest live phone |
| --- | --- |
| No fault | 0.14 s |
| One relay killed and another paused, during the surge | 4.35 s |
| Dozing, with a wake-up each minute | 58 s |

In Chromium, with 239 channels, the app's two workers showed each alert, and moved to the partner by the question's hash when a proxy altered the front's answers. The subscriber's fuzz target ran 3,900 inputs with no failure, and with only the target itself instrumented.
