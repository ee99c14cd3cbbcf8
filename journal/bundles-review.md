# The review of record format 3

A model that wrote none of the format read journal/bundles-security.md and the code, and tried forgeries. No cryptographer has read either.

**Verdict: it can be the default.** Nothing made a reader show a false alert, and no byte of the format had to change. Four faults could hide or delay a true
alert. Each was reproduced in crates/notification/src/tests/bundle_review.rs and then fixed.

## The docs

The Python reader was updated from docs/notifications.md before any of the Rust was read. It passed the worked example at the first run, and later read merged
texts in bundles from six relay processes, across an upgrade. The docs had left open where a tail must end, and under which page's device a linked segment is verified.

## Findings

| | Who | What happened | The fix |
| --- | --- | --- | --- |
| 1 | Anyone with a lane | A held bundle kept only its latest page. An exact copy over 128 pages later moved the pages in which a light reader with a backlog looked for the voucher, and she never saw the alert. A late copy of the voucher did the same to the text. She reads such copies first, since they repeat a salt | A bundle keeps its first and last page, and the search for the text starts from the first |
| 2 | A fellow recipient | His false bundles stayed for up to two days after the true voucher. He knows their keys, so he could tag any column for them and use up a light reader's fetches long after the alert. In format 2 that ends with the text | A verified voucher drops the others under its salt and slot, and no later one is held. A voucher is wanted for 512 pages |
| 3 | A fellow recipient | A phone that comes back reads the newest pages between those of its backlog. Over 256 false bundles there pushed out a true one that the backlog had just given, as it seemed 512 pages old | The earliest under each salt and slot is never pushed out |
| 4 | A generator that repeats itself | A bundle has nothing of its alert in it, so two alerts to one list got the same column. A relay would see it twice, and readers would take the second for a replay | The hedge takes in the message |

The first three have one cause: the argument assumed pages in order, and two kinds of reader do not take them so. The fourth also needs `fresh::rng` to fail, which takes the kernel and the clock repeating too.

## What held

- **The leading proof.** A forger needs a point whose hash is the statement's `salt ‖ rest`, and whose multiple of `A` is the statement's folded blinds. The salt decides the blinds, and all pads decide the challenge, so
  neither can be chosen after the other, and no sum splits into parts for a generalized birthday search. A collision of commitments helps only the signer. One `R` cannot be tried against many statements, since each has its own fold.
  The nonce's input decides the statement: the hedge alone leaves the counts in doubt, and the outline has them.
- **120 bits.** Every test of a guess hashes one column's salt, so many targets are no cheaper than one, and a right guess opens one alert. The pads that it gives cannot be tested without a day key.
- **Pseudonyms.** Each member's record leads to her own position among the voucher's 64, under a key that serves one bundle, and the proof covers it. Her fellows can work it out, as they can in a segment.
- **Other tries**, all refused: a bundle spliced from two by a member of both; another alert's voucher; a replaced device's voucher for a bundle that waits; any eight bytes that repeat among 20 like alerts and their copies.
- **The upgrade.** Six relays and 40 phones, four of them light readers, went from format 2 to 3 with 13 of 16 alerts open and 79 deliveries of keys queued. Half the alerts were merged. Each of the 39 recipients showed each text once, and the one left out none.

## What remains

- If a voucher never comes, as after a cancel, a fellow recipient can keep false bundles waiting that day, and can delay a light reader. Format 2 has the same with a text that never comes.
- The bound of 3,072 held bundles is for one organizer's six lanes. Several together can reach a full page's, 11,264.
- Fix 3 assumes that nobody learns a bundle's secret before it is published. Someone who does can push it out only of a reader that takes pages out of order.

## The gain

p99 in seconds from experiments/surge-model, on 4 buckets of a workload of 250,000 members, one run each. Format 2 has columns of 224 bytes and format 3 of 204, in pages of the same limit.
Unseen texts are the messages of a Linux system's translation catalogues, joined up to 280 bytes.

| Texts | Audience | Format 2 | Format 3 | Gain |
| --- | --- | --- | --- | --- |
| The workload's | Lists of 10% of each roster | 25.4 | 22.9 | 10% |
| | 30% | 50.9 | 43.9 | 14% |
| | 60% | 80.4 | 69.4 | 14% |
| | 30%, merged | 107.9 | 88.4 | 18% |
| | Standing groups | 24.9 | 22.4 | 10% |
| Unseen, in the model's six languages | 30% | 51.9 | 44.9 | 13% |
| | Standing groups | 25.9 | 22.9 | 12% |
| Unseen, in German, French, Polish, Vietnamese, Korean and Turkish | 30% | 61.4 | 55.4 | 10% |
| | Standing groups | 33.4 | 35.9 | **−7%** |

In the last row the texts are no shorter and the column is narrower, so more of them need a second column: 431 columns show the alerts, against 364.

The word list has single words, and no sentence. By the models' own probabilities, coding 4 is 11% shorter than coding 3 on 48 of the workload's texts, 10% on 48 unseen ones in the same languages,
14% on six alerts that the reviewing model wrote without reading the workload's, and 1% in the other six languages. So it is fitted to the workload's languages, and not to its sentences.
