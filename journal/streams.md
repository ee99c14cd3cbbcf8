# Streams

## The problem

The packer made every column readable by itself, since a committee shuffled columns and light readers fetched single ones. That took heads, followers, tails, bundles, vouchers and two kinds of tags,
and left the end of most columns empty. With a fixed owner for every column, a channel is ordered, and a phone reads all of it. docs/notifications.md has the bytes and the security argument.

## What each change gains

These are columns of 204 bytes in one channel, with no losses, from experiments/packer/compare.rs at commit b1dacf45. All three have the same 22-byte message header, and no run led its column yet. Tags were not built: that column adds
two bytes a record to the real writer's bytes. Each cell gives a message of about 105 bytes, which is 280 of English, and then one of about 180.

| Load | Pages between turns | Packer | Streams with tags | Streams |
| --- | --- | --- | --- | --- |
| A lone alert | 22 | 1; 2 | 1; 2 | 1; 2 |
| A list of 3 | 22 | 1; 2 | 2; 2 | 1; 2 |
| Of 8 | 22 | 2; 2 | 2; 2 | 2; 2 |
| Of 14 | 22 | 2; 3 | 2; 3 | 2; 3 |
| Of 32 | 1 | 4; 5 | 4; 4 | 4; 4 |
| Of 200 | 4 | 20; 20 | 19; 19 | 17; 17 |
| Of 2,344 | Many turns a page | 221; 221 | 209; 211 | 185; 187 |
| Of 130 | 49 | 25; 15 | 19; 20 | 17; 18 |
| Merged, for 32 | 1 | 8; 8 | 6; 7 | 6; 6 |
| Eight texts, for four each | 1 | 16; 16 | 9; 13 | 9; 12 |
| 40 personal texts | 1 | 40; 54 | 35; 50 | 34; 50 |

One short list gains nothing, since its last column is still part empty. Long lists gain a sixth, and two thirds of that is the tags. Several texts gain up to 44%.
A long list on far turns can lose, since each run repeats the text. So can a standing group's own records, which now bring the text again, though nobody waits for those.
Everyone in a run sees it at its end, where the packer showed a list a few columns at a time. That raises the median of a long list, by half a run of at most 512 records.

## Tags

Without tags a phone encrypts 39 blocks a column for each key, where it encrypted two. Placed pages pay for that: she reads only her organizer's columns, and 0.5.0 read all 28 for each organizer.
These are for one key, on a shared AMD EPYC, from `cargo bench -p lantern-notification`, and from the same loop as WebAssembly in Node 20. A night is 14,400 pages.

| Columns a page | Native, a page | Native, a night | WebAssembly, a night, three runs |
| --- | --- | --- | --- |
| 28 with tags, as in 0.5.0 | 2.0 µs | 29 ms | 0.5, 0.5, 1.6 s |
| None, as in most pages of most organizers | 0.02 µs | 0.3 ms | 0.02 s each |
| 1, as at the light pace | 0.7 µs | 10 ms | 0.33 s each |
| 28, if one organizer has every turn | 21 µs | 304 ms | 3.1, 4.1, 4.1 s |

The native figure with tags leaves out indexing the page. The WebAssembly runs without tags still searched for tags too, so they err high. Opening a run takes 28 µs for one record, 36 µs for 32 and 122 µs for 512. The last was 443 µs until the blinds were reduced eight at a time,
and a reader stopped going back from every column.

## Size

The packer had 2,450 lines, and the agent 520 more for the fates of its columns. The writer has 1,160, fates included. The format has 1,410, of which 470 are the reader's and 180 seal.
The readers of formats 1 to 3 keep 1,860.

## Options

All but the chosen ones were weighed on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a lost column get new bytes? | A salt in each column | A key that the channel shares: one member and the leader would see repeats, and so real traffic. The round as the salt: a restart or a twin would use one twice. Beginning the run again: a leader who loses every other round would stop any run of two columns |
| How does a reader tell a run's next column from cover, a copy or a cut-in? | The salt is a keyed hash of the run's previous column, so it costs one byte more than a salt did | An offset under the run's key: a fellow recipient and the leader could slip in a false piece, and the writer would call saved what no phone shows |
| Forwards or backwards? | Backwards from the proof, within the 128 pages that a phone holds anyway | A tree of candidates going forwards: the writer cannot know how many fakes a phone has had to hold, so no bound is safe. A look-back in columns fails for the same reason. Pages are all that a receipt counts |
| A text that outlasts 128 pages? | A chain of hashes after the proof, at 16 bytes a column | Parts with records and proofs of their own: 55 bytes and all the records again for every two or three columns. We had hoped to be rid of links altogether |
| What is the run's key? | The first recipient's pad, so she needs no record | The proof's challenge: records could not be sealed again. The hash of its commitment: the nonce would outlive a column, and a resumed snapshot could give away the device key |
| A record | 15 bytes, as in a bundle: 13 to a column | 16 bytes: 12 to a column |
| One text for all runs of a list? | No | It needs followers again. Shares follow rosters, so a whole roster nearly always fits one run's reach |

## Wrong guesses

- The first record was the pad XOR the name. Writing the argument showed that a fellow recipient then learns her pad, and with the leader can have her watch for any number of names. Any limit on those lets him push out
  the true one. A secret factor, at one 120-bit product a cell, leaves him none.
- A run was first cut to fit wherever the one before had ended. On far turns each then began late in a column and spilled a short text into a rest: 15 turns for 130 members, where the estimate said 14. A list is now cut where its text ends a column.
- We dropped format 3's use of the salt as part of the proof, expecting a message header of 14 bytes. It came to 20, which left 120 for a text where format 3 had 126: a second turn for some standing groups.
  With the salt back in the proof, a run that leads its column is 9 bytes shorter, and the text has 129.
- The seeded test found a writer that replaced one ready column for ever, since later work fitted its gap but had to go behind another column.

## The review

A second model read the argument against the code. The proof held, with the salt in it: a column's seed covers all that decides a leading run's statement, and no commitment outlives its column. Four things did not hold.

| Find | Cure |
| --- | --- |
| A leader alone could hide a text with a rest. Each first column that he loses has a true proof under a new name. He kept 64, let one through, and published the 64, which pushed it out of the phone | Receipts already hash all her columns, so the agent begins a run again after a page with fakes |
| With a recipient and 2⁴⁰ hashes, he could mislead `back` | The same. A longer `back` costs a record in each column, and a reader who tries every match has twice the paths for each fake |
| The reader's shortcut along a long run skipped a start. So such a fake also worked before a run, even one of a single column | The shortcut gives way to a start |
| Records were in the list's order, and each recipient sees her place. Two members could tell whether the one between them was left out | Each run is shuffled |

Pages whose receipts the agent misses stayed open to the first two. We tried sealing the next column again after each gap in the receipts. An agent with a gap before each of its turns then never finished a run.
[Finishing the run and then repeating it](bugs/fakes-without-receipts.md) closed that. We also weighed beginning again only after gaps that could hold 64 fakes. That leaves the second, which needs one fake.
And gaps add up over a run, so an honest agent that is often away could start a long text for ever.

An organizer who puts a false record in every cell costs a phone 0.1 ms a page with one column, 1.6 ms with 4 and 81 ms with 28, natively. That grows with the square, since each column is tried against each name that is kept.

## What it did to `lantern check`

At the whole pace, on seed 2302183707, promises 1, 2, 3 and 5 held, every control was caught and no twins were told apart. But it exited with 1, because too few alerts "got out in their trial": 0 of 900 in `collusion`, 0 of 25 huge ones and 3 of 75 merged ones.
That rule guards against comparing two silences. It asks whether anyone was saved, and a run saves nobody until it ends, which for those loads is probably after the trial. So those three comparisons proved nothing.

The agent's status now gives the round of its latest saved column of an alert. Each agent has one alert in a trial, and the next trial waits for its cancel, so that round says whose the column was.
A count for each alert would have needed a stored field, or memory for every letter of a mailing.

| | Before | Now |
| --- | --- | --- |
| A merged or huge alert, or a surge on slow disks | Someone is saved, at any time. With the packer that took its first few columns | A column in one of the trial's rounds |
| Any other alert | Someone, or a cohort, is saved, at any time | The same, and a column in one of the trial's rounds |
| New audience keys | Nothing: 0 of 0 passed | A key is saved by the trial's last half round |
| A silent agent | Nothing | No column of an alert in the trial's rounds, in any trial |

The same seed then had 894 of 900 in `collusion`. The new rule failed the surge on slow disks, with 7 of 24, where the old one had passed. The checker sent and cancelled in turn, so on slow disks the later organizers' columns came after the trial.
It now does both at once, which gave 44 of 75. Slow disks leave a surge's run half a trial, so that is judged by its columns too.
Under a budget, half the alerts on slow disks found no page in their trial, since the floor has one in three rounds. Those trials now take six rounds.

Judging by columns left the end of a run unwatched. So at the whole pace those trials now go on for as long as one run takes, and someone must be saved again. On the same seed that gave 300 of 300 in `collusion`, 22 of 25 huge alerts, 75 of 75 merged ones and 75 of 75 on slow disks.
The huge alert has its own scenario, `privacy-huge`, and `collusion` has 50 long trials where it had 150 short ones. Its control keeps the short ones.
At the light pace that length gave 0 of 25 huge alerts, since it is worked out from the rota and not from a channel. There they are still judged by their columns.

At the light pace `control-disks` was missed, on two seeds of two. Its 12 s of lies were three pages, in which no list was saved whole. The only saved alerts were to live phones, which had shown them before the power went.
So nothing that was saved was lost. The 18 pages that were replaced break promise 2, which this control does not test. It now waits until an alert to a member without a phone is accepted and saved on the lying disks.

## Why it is secure

A model wrote this argument, and another reviewed it against the code. No cryptographer has read it, and it is not machine-checked. SHA-2 counts as a random oracle, and AES as an ideal cipher.

**Only the device key's holder can make a reader show anything,** even against someone with every day key and all relays.

- The proof is the batch Schnorr protocol of Gennaro, Leigh, Sundaram and Yerazunis. It can be simulated without the key, even where the statement has part of `h` as its salt: pick `h` and `s`, work out `R`, and let the oracle give `h` for it.
- Two answers to one commitment give the device's secret, and so every pseudonym's, unless the polynomial `Σ cⁱ·bi` takes one value at both. So `q` hashes forge with probability at most `2,048·q / 2¹²⁸`, or by a preimage of `h`. A collision in `h` gives only a second try. So a forgery takes at least 2¹¹⁷ hashes, or a discrete logarithm at 2¹²⁶. No point comes from a column, so only `A` needs a check of its order.
- The statement has the name, and each record with its salt and cell. Another day key takes that name from that spot with probability 2⁻¹²⁰, so a run cannot be readdressed. It covers the fields and the message, and a rest through 128-bit hashes.
- `start`, `goes on` and `back` only find things. A replay on the same day verifies again, and has the same alert id.
- Recipients know the blinds, so a repeated commitment would give them the device key. Its nonce hashes that key, fresh randomness and all that decides the statement, and never outlasts the sealing of one column.

**Without a day key or the name, a column is random bytes,** even to someone with the device key and every column that was offered.

- A salt that is part of `h` hashes a point which only recipients can compute.
- Pads are independent for each salt and cell, and each masks one record. The name is a pad that is used for nothing else. All other bytes are pseudorandom under the name. A guess at a name, one in 2¹²⁰, tests one column.
- A column that is sealed again has a nonce that its run has not had, so `back` is fresh. The nonce is masked, so two salts of one run agree with probability about 2⁻⁵⁶, and others with 2⁻⁷².
- One salt twice for a member would show a fellow recipient another of her alerts. So salts, nonces and filler hash the device key and the column's content with the generator's output. If the generator repeats itself in the middle of a run, only the 16-bit nonce parts two columns.
- Only the name shows where a run starts or ends.

**Saved means that she can be shown it,** even if the leader works with a fellow recipient and fills the channel as he likes.

- The pad hides the factor, so he cannot make another record whose name he knows. She therefore keeps only the organizer's names and matches by chance, and drops none early.
- Each page's receipt covers all of the organizer's columns in it, and she begins a run again if one has a fake. So a saved run has only her own columns among it.
- A run that spans a page whose receipt she missed saves nobody, and goes again. Hiding it even for that long is hard:
  - `back` covers the whole previous column under a fresh nonce, so it passes over altered copies. To mislead it he must see the next column, try about 2⁴⁰ fakes, and publish one before that column's page, or else guess its nonce too. That would hide the run, and could not change it.
  - A rest's pieces are fixed by the proof. A phone lets 64 runs wait for one, and remembers the last 1,024 so that replays push none out. He would need 64 of the member's runs that he has withheld that day.

**A liar costs a phone bounded work.** For each column of the default width, a phone keeps at most 7 names for each of its keys, and goes back for at most 15, with 4 proofs each. Only the organizer, or a holder of one of her cohorts' keys, can cause more than chance does.
A false record in every cell of 4 columns a page makes a phone store 0.4 MB, and in 28 columns 2.9 MB. That goes 128 pages after she stops.

## A starting agent's first turn

A turn that comes before the outbox is read goes unused or carries cover. To hold the offer back would show relays that the agent has something to send.
