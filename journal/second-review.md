# A second review against the threat model

Another language model, which wrote none of 0.1.0, took up what journal/review.md had only stated, and then read the
rows again. It wrote the fixes below, so those have had no independent reader. No cryptographer has seen any of it.

## Findings

| First review's | Finding | Outcome |
| --- | --- | --- |
| 5 | One replica can stop its shards for good | Fixed for lies that are implausible in themselves: journal/lying-leader.md |
| New | One replica can make its peers delete their archives, or use up terms and counts of starts | Fixed there |
| 5 | One replica can fork its shards | Not fixed, for the reasons there. Replicas now report it |
| 6 | One replica can hide a revocation | Fixed, but for rounds that it holds back |
| 7 | A hit shifts a phone's hang-up and pace | Measured and fixed: journal/phone-timing.md |
| 8 | Erased keys stay in freed blocks | Fixed on the phone, stated for the agent: below |
| 9 | An opener can overflow a light reader with copies | Mostly fixed by reading repeats in the open. What is left is below |
| New | Replacing a relay could lose pages, with no lie | Fixed: journal/recovery.md |
| | A reboot with two peers down waits | Forced: journal/recovery.md |

## Erased keys

We expected that no setting would help. `experiments/erased-keys` commits like a phone for two days of 300 commits, with
another key on the second, and searches an ext4 image for the first. It ran three times, with SQLite 3.40.

| Journal mode | Copies in the files | Copies on the disk |
| --- | --- | --- |
| TRUNCATE, as phones had it | 0 | 271 to 285 |
| DELETE | 0 | 251 to 274 |
| WAL, truncated after each day, as agents have it | 0 | 102 |
| **PERSIST** | 0 | **0** |

Nearly every commit had left a copy. A persistent journal is reused in place, but SQLite blanks only its header, so the
commit that erases a key leaves it in the journal until the next. The phone therefore blanks the file when a pair
changes. Flash memory and copy-on-write file systems defeat this, and most phones have both.

The agent stays as it is. Its rows are sealed, and whoever has the passphrase also has the sent alerts. It would need
either a rollback journal, with more syncs before each alert is accepted, or writes to a live write-ahead log behind
SQLite's back, where a wrong order corrupts the store.

## The rows, read again

| Adversary | What we followed | Result |
| --- | --- | --- |
| An opener alone | Duties with one key to three gatherers; keys of low order; any pace; publishing a column twice or late | Each duty has its own derivation and an agent answers one. Repeats are dropped by id |
| A gatherer alone | Equal slots, dropped offers, replayed duties, refusals passed on | It sees only pages and receipts, whose shape is fixed before the parcels arrive |
| A replica that serves a phone | False heads, pushed backlogs, stalls, labels | Finding 7 |
| A relay on a budget's turn | Steps out of order or repeated, false sums | One noisy part for a turn, as docs/budget.md says |
| A seized relay | What it stores | Identity, directories, logs, pages and public sums |

## Changes reviewed on paper

| Change | Verdict |
| --- | --- |
| Ticket format 2 | Sound against one relay: values stay distinct under a secret permutation, and the ring shows a subset of format 1. Its author expected a rough leak of age and count to a gatherer with a second party. But the gatherer picks the slot, so over some rounds it can pin a turn to 0.2 s, and from that the count. Counts are now rounded to four steps |
| Light reads with fewer certificates | Sound against one replica: a false digest fails at the partner for every choice, and each visit has a fresh seed. A copy counts as a repeat only while its original is in reach, so replaying 30 of a member's older columns in rotation outran her fetches. A phone now skips a salt that it has opened that day, until it restarts |
| A directory's changes | Sound: what is rebuilt needs its own signature, under another purpose |
| A pace that follows the uplink | Nothing real enters it. Taking the lowest replica's share let one relay, or a flood on one, halve five shards. It now takes the second lowest |

## Libraries

Read in the locked sources.

| Library | The code assumes | Verdict |
| --- | --- | --- |
| raft 0.7.0 | A message from a leader is true | It checks nothing: not the sender's election, nor the commit index, nor a snapshot beyond its index and that it names the receiver. Hence the screen |
| | An append cannot overwrite a committed entry, which would panic | True: one that starts below the commit index is answered without being read. So a follower that was told of a false commit never mends itself from appends |
| | A snapshot moves a log forward | **Not quite**: one at the commit index with another term replaces the log. Now screened |
| rustls 0.23.49 HPKE | A fresh ephemeral key for each seal; both public keys bound into the secret; the copy of our secret key wiped | True |
| rustls 0.23.49 TLS | Client certificates are mandatory; no early data; no key log | True by default |
| | Nothing resists a quantum computer | Too modest: the first key exchange offered is X25519 with ML-KEM-768 |
| SQLite, as bundled | `secure_delete` erases old keys | In the database file only. A persistent journal has 28 bytes zeroed and synced, which is its commit |
