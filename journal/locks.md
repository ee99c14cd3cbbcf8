# Deciding a page before signing it

**Problem.** A replica signed for good after unsigned confirmations. A liar could show a quorum to one victim, who could neither prove that nor take the signature back: [stopped-by-a-liar](bugs/stopped-by-a-liar.md).
A second signature is no cure, since a page's signature names no term, and phones' pages were to stay as they are.

## The design

Raft still elects leaders and copies entries. Above it, each page is decided by Tendermint's rule, with Raft's terms for its rounds. The **seats** are the replicas of the page before, and a **quorum** is 2 of 2, 3 of 4, 4 of 5 or 4 of 6.

| Rule | Where, in `crates/replica/src` |
| --- | --- |
| 1. A replica **backs** a page that it holds as committed. It signs the number, its present term and a digest of the page, the entry's place and the voters. It must have applied an entry of that term, so the term is on its disk | `steps.rs` `back` |
| 2. With a quorum's backing in the last term in which it backed the page itself, it syncs those signatures as a **lock**, and then says so. Each earlier page must be decided, or have the same seats and be locked in that term | `steps.rs` `lock` |
| 3. A quorum's locks of one term **decide** the page, and it signs. It also signs if two seats have, as before. If no lock of its own covers the signature, it first syncs a **pledge**, which no lock overrides | `steps.rs` `sign` |
| 4. On a leader's word it drops only entries after its last lock or pledge | `node/retreat.rs` |
| 5. It drops a locked page only for a rival's certificate, or a rival's lock of a later term, which it then keeps. It drops a pledged one only for the certificate, though a higher lock may move it to another place | `node/tails.rs` `merge` |
| 6. A follower that cannot follow shows the leader its **tail**: its log from its last archived page, with its locks. The leader takes that if it proves a page that the leader lacks. Otherwise the follower gets the leader's | `node/tails.rs` `adopt` |
| 7. One that drops a page that it may have backed backs no other of that number in that term, across restarts too | `Pledges::spent` |

Whoever changes its log passes the recovery gate again, as before.

Changes of voters can now be taken back, with two guards, since a dismissed relay deletes its copy. A follower refuses a swap until a page that names the successors is in its archive, which only leaders used to check. And it undoes a finished swap only on a lock, or on two peers' word.

## Why it is safe

Assume at most one liar among a page's seats. Two quorums share two seats, so an honest one.

Let page A be decided in term t, and take the first backing of a rival, in a term after t, by an honest replica R that said it locked A in t.
R's terms only rise, and it says "locked in t" only while t is the last term in which it backed anything under that number. So it locked first. It had to drop A to hold the rival, and by rule 5 that takes a certificate or a lock of a term after t.
Such a lock needs an earlier backing by one of A's honest lockers, against the choice of R. So no rival is ever backed by a quorum after t, and none is decided after t.
Nor is one decided in t: a shared honest seat would have dropped a lock of t for another of t. A rival decided before t is the same case with the names swapped.
The first honest signature on a page follows its decision, since one of two signers is honest. So honest replicas sign only one page of each number, and no rival has a certificate.

| What could spoil that | Why it does not |
| --- | --- |
| Dropping page N drops the lock on N + 1 | By rule 2, if N + 1 was decided in t then N was decided by t. The replica has pledged N, or holds a lock on it of t or later, which no rival's outranks |
| Rivals with different seats | Seats come from the page before. Where they change, that page is decided first |
| Signers who are not the seats | They sign only what the seats have decided. So the old special case, a pledge before the confirmation, has gone |
| A crash | The lock, the commit index and the term are in one write, before the word leaves. The simulation holds each word against the disk |
| A snapshot or a tail replaces the log | It must start at a certified page, and waits until each earlier page here is archived or beaten |
| Lost disks, and no liar | Nothing is ever dropped, so Raft and the gate protect pages as before. The crash schedules fail on any retreat |
| A page that 0.6.0 signed | Its signers' logs open with all that they had pledged or committed as a pledge. They back no rival, and without them there is no quorum |
| Old and new replicas together | Among an even number, old ones hear only the new ones' signatures. New ones also sign on a quorum of old confirmations. An old signer has pledged. A new one has pledged, or has seen a quorum of locks, which leaves too few replicas for a rival under either rule |

**A liar and a lost disk** are two faults, as before, if the disk held a word on a page that is not yet in every archive. No rule can help while four go on with one silent and one disk lost: the wiped replica, the liar and a third are then a quorum that never saw the page.
One thing is new there. A replica that signed on its lock alone, and restarted, could be released by such a pair. So a signature that has brought no certificate in 400 ms and two syncs is pledged too.

## Why it goes on

Rule 7 allows one quorum's backing in each term, so locks of rivals never tie. Under an honest leader, either the leader has the highest lock and each follower may take its log, or some follower shows a higher one, which the leader takes and keeps.
Taking one costs an election, and each replica's lock only rises. So a leader with the highest comes within a few elections, and the page is backed and locked again in its term.
We did not make elections prefer the highest lock: a liar could then win them by showing a lock and withholding its page.

A follower backs a page of an earlier term only once the new leader has. Two logs can differ under one index and term, which Raft cannot see, and backing the wrong page would use up the term.

A locked round may reach a follower after a revocation, when it takes nothing on the leader's word alone. It then asks for the leader's locks, and takes the round on those.

## Odd sizes

Three are unchanged. A liar and any one other are a majority, which must be able to publish alone.

Five use locks while four answer. Otherwise, or after 400 ms, they pledge and give the old final confirmation, with the witnesses, but only if three are for the page and at most one is against.
The two ways cannot disagree: four locks hold three of the four honest replicas, and the other way needs two.
A liar that also cuts the honest replicas apart can still stop three or five, as it can still fork them: [odd-shard-stopped-by-a-liar](bugs/odd-shard-stopped-by-a-liar.md).

## What it costs

| | Before | Now |
| --- | --- | --- |
| Trips from a proposal to a page, among five or six | 4 | 5 |
| The same with two of six down, and two of five | 5, 6 | 6, 7 |
| Syncs a page among three; five; four or six | 2; 2; 3 | 2; 3; 3 |

The log is of version 5. Messages of 0.6.0 are still read, but that release cannot count locks, so a shard of even size pauses while neither release has a majority of it.
Running shards of four and six were upgraded one relay at a time, with SIGKILL. Each made no page while exactly half were upgraded, and went on at the next. Every alert was saved and shown once.

## What went wrong on the way

The first version passed the four scripted cases. A liar that sees into every replica, in `simulation/liar/cunning.rs`, then found these stalls, and no fork:

| Stall | Change |
| --- | --- |
| A locked page was dated by clocks that had since been mended, so its tail was refused | A lock or certificate stands in for the screen |
| A liar's tail gave a replica a lock with none on the pages before, which no leader could take | Locks are taken only in an unbroken run |
| Two signatures made a replica pledge a true page in a false place | A lock may move a pledged page |
| The same with a page that it had archived | A page that is beaten twice makes it take the leader's tail |
| A liar's snapshot left a leader with no entries to show | A snapshot that cannot follow our log leads to tails too |
| While the shard went on, each tail was stale before its certificate came | The tail waits for it |

A model reviewing the change found a fault that needed no liar. A follower that had refused entries for 3 s, as when a directory is late, took the leader's tail and went to the gate. That stopped five with two down in 4 of 100 seeds. It now only takes the locks as proof.

## Tests

That liar plays amid cuts, crashes and reboots, and in turn amid new voters, lost disks, mended clocks and a revocation. It takes a disk only from a replica that has said nothing of a page under way. Two planted bugs, dropping a lock and signing on one's own, show as rival signatures.

| Replicas | Seeds | Forks | Stalls |
| --- | --- | --- | --- |
| 4 | 1,000, and 2,000 before the last change above | 0 | 0 |
| 6 | 1,000 | 0 | 2, both [swap-stopped-by-a-liar](bugs/swap-stopped-by-a-liar.md) |
| 5, in reach of their witnesses | 500, before that change | 0 | Not required. An earlier build left a replica or all stuck in 52 of 400 |

With no liar, `simulation/forgotten_words.rs` takes the disk of a replica that has backed, locked or signed a page. The page stands in all 64 seeds.
A second reader also let the liar take only such disks, with `experiments/forgotten-words` and `WORD=1 AMID=2`. In 100 seeds, six had no failure. Four stalled three times, and once had honest signatures on rival pages. In 3 of 400, both rivals had enough for the liar to certify them. Those are the two faults above.

| Test that locks changed | Now |
| --- | --- |
| Followers that were each told another page stalled for 30 s | That stall was the bug. They must certify nothing for 30 s while the liar leads |
| Pairs without witnesses certified nothing for 10 s | They now replace the liar sooner. They must certify nothing until then, or for 10 s if it is kept |
| One page in two terms was certified in 400 ms | Neither term has a quorum, so it needs an election. That takes 1.6 and 5.8 s, with no later round |
| `trap` | It runs on the sound network that it had, and on one that loses locks |

On real processes, a leader with the patch in `experiments/lying-leader` split four and six replicas for 3 s and was killed. Alerts were saved 3 s later. That lie is a plain split, so it shows only that tails work outside the simulation.

## Running the simulation

```sh
cargo test-all -p lantern-replica                                        # 64 seeds and the scripted cases
LANTERN_SIM_SEEDS=0..1000 cargo test-all -p lantern-replica end_healthy  # crash schedules
LANTERN_SIM_SEEDS=0..1000 cargo test-all -p lantern-replica liar::
LANTERN_SIM_SEEDS=7..8 LANTERN_SIM_TRACE=1 cargo test-all -p lantern-replica schedules_of_six -- --nocapture
```

A checker judges all that replicas say and serve. Other tests switch a defence off, and require the checker to see the harm.
