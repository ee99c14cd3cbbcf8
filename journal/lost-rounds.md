# What a lost round or a late receipt costs

## The problem

With loss, the whole city on one machine took over 100 s where 0.3.0 took 52. After [the mend to bundles](bundles.md#a-bundle-that-was-saved-and-never-shown), four overloaded runs gave no verdict in time.
On 48 healthy machines, the nine shards that each had one receipt later than 1.4 s needed four or five more pages than the other 39.

## Method

`cargo run --release -p lantern-simulation --example losses` plays the citywide alert to lists in 8 buckets, with 300 real senders and 2,343 real readers in each. A model of the committee takes the best 22 classes.
A lost round has no page and no receipt. Each agent's receipts are late by a uniform time up to the limit, and come in order. With nothing wrong it gives 44.4 s, where real processes give 44.9.
A seed loses the same rounds under each design.

Real columns published in a bucket; p99 in seconds.

| Rounds lost | Receipts late by up to | Before the mend | With the mend | Now |
| --- | --- | --- | --- | --- |
| None | 0 | 504; 44.4 | 504; 44.4 | 504; 44.4 |
| 5% | 0 | 527; 53.0 | 544; 57.0 | 509; 51.0 |
| 20% | 0 | 564; 71.0 | 610; 79.7 | 514; 65.6 |
| 40% | 0 | 584; 100.2 | 640; 114.9 | 517; 88.9 |
| None | 3 s | 759; 69.6 | 841; 75.6 | 512; 44.4 |
| 5% | 3 s | 745; 73.6 | 850; 85.7 | 518; 52.4 |
| 20% | 3 s | 736; 89.0 | 823; 100.4 | 528; 65.7 |
| 40% | 3 s | 701; 119.7 | 795; 131.7 | 538; 92.9 |
| None | 8 s | 1,120; 100.4 | 1,312; 114.4 | 549; 46.4 |
| 5% | 8 s | 1,063; 102.2 | 1,256; 116.4 | 554; 54.4 |
| 20% | 8 s | 988; 115.7 | 1,153; 133.6 | 581; 71.6 |
| 40% | 8 s | 949; 158.3 | 1,095; 187.7 | 597; 101.5 |

Every run finished, so there was no livelock. We had suspected the mend, and it did cost 3 to 17% more columns. **But late receipts cost far more, and did before it.** The columns over 504 that are left are mostly spares in pages that had room.

## The causes

An agent with no receipt cannot tell a lost round from a slow one, so she signs a copy for the next.

1. **Signing a copy destroyed work.** A head's copy has another name, so the packer gave up the head, and sent again all that linked to it. A bundle's copy needed a voucher of its own, and so often a second text.
   That happened even if the copy was never offered, and the receipt came a moment later.
2. **A copy competed at full class.** If the first had won its page, the copy nearly always won the next.
3. **Every voucher that was ever signed counted against its bundle**, though no relay had seen it. The bundle was given up only after its last voucher was saved.

## What we do now

- A draft has copies, oldest first, and others refer only to the first. A copy changes nothing until it is saved, or those before it are gone.
- A column that is needless in one of the two cases is a *spare*, and has a class behind the other texts of its age. After a lost round spares fill the page, and after a late receipt they lose to fresh columns.
  Nobody has to guess which it was. The class is secret, and only ever falls, so a relay gains nothing that dropping her offer would not give it.
- A column that refers to an unsaved one is not copied. They were most likely lost together.
- Only a voucher that was saved, or that a relay may have seen, ties its bundle to a head. The bundle is given up as soon as that head is.

| Set aside on paper | Why |
| --- | --- |
| No copies but for express alerts | Late in a surge all that is left is in the lanes, so each lost round would empty the next page too. A leader that lost every other round would publish nothing |
| Wait for a receipt as long as recent ones took | It fails on the first late receipt, which was the case on 48 machines, and doubles a loss whenever receipts are slow |
| Put the text in a tail, whose name survives a new salt | 36 bytes for each alert, in every run |
| Vouchers only under a saved head | A round more for lists of 20 to 50 on a quiet day |

**What is left** is the timetables' price. A surge that lost rounds have stretched past 32 rounds has a try in four, so its last pages are part empty.

## With nothing wrong, the floor is 44.1 s

`--lost 0 --late-ms 0 --pages` prints each page. A bucket takes 504 columns, none of them twice, and its first 22 pages are all full. They reach phones 42.4 to 44.4 s after the send, by the shard's place in the round.
At best each column that is left holds up one person: 42 after 21 pages and 20 after 22, where the slowest 1% are 23. That puts the p99 at 44.1 s.

We leave 46.5 and 19.5 people on average, and take 44.4 s. The idle columns, which timetables cause, all come after the 22nd page and cost the p99 nothing. So no order of service can gain over 0.3 s, and we changed none. Only fewer bytes can.

## The tests

Two seeded tests hold that all is saved in the end, that saved means shown, and that whoever is shown an alert was named for its correction. `LANTERN_SEEDS=FIRST..END` widens each.

| Test | Plays |
| --- | --- |
| crates/notification/src/tests/fates.rs | The packer and readers. Each copy is saved, missed or withdrawn in any order, with repeated and lost receipts, strays, gaps, midnights, merged texts, cancels and restarts |
| testbed/simulation/tests/rounds/fates.rs | Whole senders, with timetables and the handoff: lost rounds, late, skipped and repeated receipts, offers taken in the middle of signing, cancels, corrections and restarts |

With the mend to bundles reverted, the second found a saved alert that is never shown at seed 192, and with the mend it found people left out of a correction at seed 6.
On today's code, if a stray voucher no longer ties its bundle to a head, the first fails at seed 201 and the second at seed 7.
The first then failed on the new code at seed 10,886: anyone can replay a tail that is too old to count, and so complete a record that the packer took for waiting. We had first blamed the copies of a saved draft, and that fix changed nothing.
With that mended, the first passes seeds 10,000 to 30,000. The second passed 5,000 seeds just before.
