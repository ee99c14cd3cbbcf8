# A review of encrypted reads

A language model that wrote none of the code read it against the design's rules, and checked [the argument](../docs/privacy.md#encrypted-reads). No person has reviewed it, and no cryptographer.

It read the phone's subscriber, audits, keeper and consent, the front, the partner, the relay's threads and sockets, the frames, and the X25519 ladder. Of the algebra it read only the phone's side.
It did not check the lattice estimate, the noise model, the relay's kernels, the app's JavaScript, the Python reader, or whether compiled code runs in constant time.

It found no way to learn a channel. It found six faults, which are fixed, each with a test. Paths are under `crates/`, and lines are as of this entry's commit.

## Faults

| | What happened | The fix |
| --- | --- | --- |
| 1 | **A pair could lie with no chance of an audit.** Coins were thrown only for pages that the phone lacked, but a second answer took the place of one that was held. So the pair sent a true answer for a page ahead of the cursor, and then a false one, which the keeper read in order. The preview of the first still showed most alerts. But the pair chooses the order, and a preview joins an alert's pages only if they come near each other | An answer for which no coin was thrown is not held |
| 2 | **One question could end all of a relay's subscriptions until a restart.** With over 5,916 channels, which columns of 177 bytes or less allow, 16 slots take over 1 MiB. The front took such a question, and its frame was too long for the link to the relay's own partner half. That link is made only once | A frame between replicas may have 2 MiB |
| 3 | **A stranger could keep everyone's questions waiting.** She named a stored question of 16 slots and ended it, again and again. About 200 bytes bought a read and a decoding of 304 kB, and counted as 40 µs. Ended questions count against no limit on subscriptions, so 160,000 could queue | An ended question is not read, and a question waits at the gate for each pair of slots |
| 4 | **A failed audit could leave its alerts unshown,** if it came in the 2 s in which a new reader takes over, as after joining an organizer. That reader began at the old cursor, and its first page took the keeper's cursor past the doubted pages | The keeper takes nothing from that reader, and asks for another |
| 5 | **The choice of a pair showed one bit of the keeper's place.** A reader that goes back for dropped reports hides where the keeper stood, since that depends on what it found. But it took the bucket's pair of the day only if that place was over 1,000 pages back | Such a reader draws her own pair |
| 6 | **A member who had chosen whole reads was moved to encrypted ones,** with only a notice, if pages outgrew her word or the light pace ended and returned. That trusts no relay for privacy, but it trusts two to withhold nothing, which she may have chosen whole reads to avoid | She reads whole while her word covers it, and is asked otherwise |

## What it rests on

| Rule | Verdict | Where |
| --- | --- | --- |
| One secret is for one slot of one question | Holds. A secret comes only from asking, and is hashed from the system's generator, the layout and the channel | `encrypted-read/src/secret.rs:158`, `phone/src/reader/subscribed/question.rs:30` |
| The public halves are hashed from the federation, the bucket and the layout | Holds | `encrypted-read/src/public.rs:30` |
| Acceptance needs no secret but the seed | Holds. The voucher covers the layout, the pages, the question and all the halves, and each partner has a seed of its own | `subscription/src/encrypted/voucher.rs:79` |
| Nothing visible depends on what she decrypts | Holds for the reader, after fault 5. Any bytes give a row, so the keeper has no error to stop on. A page counts for as many bytes in the queue whether or not it has been read. Stored audits and cursors depend on no row, and absences only change the status. Two older exceptions are now in the argument: a keeper that falls far behind, and the later copies of a posted reply | `phone/src/chain/encrypted.rs:74`, `phone/src/handover.rs:52` |
| No branch, division or index depends on a secret, and decrypting is off the network's thread | Holds in the source. The keeper branches on the absent mark once a row is decrypted. The reader makes the question, in constant time | `encrypted-read/src/secret.rs:188`, `phone/src/chain/page.rs:141` |
| The certificate comes with each page and run | Holds. It is checked before the voucher, and the chain after it | `phone/src/reader/subscribed/attempt.rs:237`, `subscription/src/encrypted/span.rs:42` |
| A failed voucher is settled by the whole page | Holds. Both are dropped at once, and whole pages may clear the partner | `phone/src/reader/auditor.rs:74` |
| She audits one page in a thousand, chosen after its answer | Holds after fault 1. The unit is a part of an answer, which in a backlog is 2.5 pages | `phone/src/reader/auditor.rs:46` |
| An audit that stalls has failed | Holds, and across runs. An honest pair is convicted only if no replica gives a whole page during 150 new ones, or before 16 more audits wait | `phone/src/reader/auditor.rs:142` |
| After a failure she reads again all that they vouched for | Holds after fault 4, as far as keys remain. The inbox keeps an alert from showing twice | `phone/src/reader/audits.rs:120`, `phone/src/keeper/reports.rs:306`, `phone/src/keeper/erasure.rs:77` |
| She chooses the partner, drops a front that calls partners silent, and takes a new pair daily | Holds, but for the public pair of a long backlog, which the threat model states | `phone/src/reader/subscribed/attempt.rs:396`, `phone/src/reader/subscribed/purpose.rs:49` |
| A wrong decryption is rarer than 2⁻⁶⁴ for every layout | The model gives 2⁻⁷² up to 8,192 channels, which is the most that a directory allows | `encrypted-read/src/noise.rs:76` |

## Running it

| Matter | Verdict | Where |
| --- | --- | --- |
| Failover needs no new question | Holds | `phone/src/reader/subscribed/asking.rs:127` |
| Restarts | Holds. Relays keep a question for 25 hours. The phone's stored cursor passes only decrypted pages, so ciphertexts that were queued are fetched again | `serve/src/subscriptions/work/questions.rs:25` |
| A new question for each network and day, and on leaving an organizer | Holds. A light reader who only falls back, or is moved by too few cooperatives, keeps a left organizer's slot until her run ends | `phone/src/reader/scheduler/mod.rs:124`, `phone/src/keeper/pace.rs:238` |
| Slots go up in coarse steps | Holds. Which organizers she follows depends only on her own acts, and on no directory or notice | `subscription/src/encrypted/question.rs:10` |
| A new layout | Holds. Every phone asks afresh, at a random time in the 20 minutes before | `phone/src/reader/subscribed/subscriber.rs:196` |
| A partner's timeout allows for its work, and live pages never feel a backlog | Holds | `front/src/front/watch.rs:183`, `front/src/partner/batches.rs:70` |
| Each network's questions, disk and scans are bounded | Holds for memory and scans, after faults 2 and 3. **The disk has only a bound for all networks together** | `front/src/front/room.rs:107`, `serve/src/subscriptions/work/questions.rs:212` |
| The front answers before it forwards | Holds. Its own relay starts at once, though she gets nothing without the voucher | `front/src/front/forwarding.rs:81` |
| Small federations read whole | Holds for two slots | `phone/src/reader/reading/pages.rs:44` |
| A light reader falls back within her spare data | Holds for answers and audits | `phone/src/reader/subscribed/fallback.rs:28` |
| No relay knows which bytes are real, or learns an inbox | Holds. A relay's work depends on a question's length alone, and any phone may still read its bucket whole | `front/src/partner/answering.rs:123` |

The ladder that opens eight seals at once follows RFC 7748. Its limbs stay under 2⁵¹ + 2¹⁸ and its columns under 2⁵⁶, it swaps by masks, and a product of zero is refused.

## What is left

| Matter | What happens |
| --- | --- |
| Many organizers in a small federation | Whether to read whole, and what her word covers, are reckoned for two slots. With nine organizers an answer has about 6.7 kB, which can be nearly three times a page that is just too large to be read whole |
| A front that wastes her data | She now leaves one that calls for a question a third time. But a wrong voucher costs up to 32 whole pages, which count against no spare data |
| Followings that start again and again | Only two pages keep their matrices, and a following may start four back. So a stranger can keep cores preparing old pages. New pages still come first, but backlogs wait behind that work |
| A relay's link to itself | Nothing makes it again. No other input is known to end it |
| The check's controls | Both flaws are played around the phone and not planted in it, and its reader and keeper share one clock. So they show that the comparison would notice, and say nothing of timing |

These come from reading, and none was reproduced.

## Changes to existing tests

The same model read every change that this work and its neighbours made to the judge, the check, the promises and existing tests.

| Change | Verdict |
| --- | --- |
| The judge | Unchanged |
| The check and its promises | As strict. They gain an encrypted run, a scenario and two controls. A notice of a new pace is now answered as a question is, so the check hardly runs the way that a phone takes unasked |
| The agent's tests | Only paths changed |
| Tests of a phone that stops to ask | Such phones now read on. So these tests give the phone a word that covers no other way, or make the new pace costlier, and assert what they did. Three assertions now expect encrypted reads or allow them, and each checks the notice or the data |
| Simulated tests that run again with encrypted reads | They take half the seeds. The light runs keep all of theirs |
| Starved relays | The control that expects lost rounds runs at 55% of the processor and not 73%, since relays now lose none there. The test's own limits stand, it is no longer an expected failure, and it also bounds absent columns |
| Twins who join in a browser | Stricter. It compares exact requests with the reader held back and caught up, where it used to race |
| The key agreement, the fuzz targets and the largest products | As strict or stricter |
