# Making one liar of six cost seconds

**Problem.** [Three tricks](bugs/stopped-by-a-liar.md) stopped six replicas until a repair or a replacement.

## Splits

A replica synced the commit before it confirmed, and so could not tell after a restart whether it had signed. A note of each signature had been rejected as a fourth sync.
But a confirmation that may be taken back need not be durable. So the sync moved from before the confirmation to before the signature, and records a **pledge**. A page still waits for three syncs.
Where a page's signers are not the replicas of the page before, the confirmation is what must stand, so the pledge comes first there. That now includes a shard that shrinks: on paper, three of its four signers could have met four of the old six in the liar alone.

Everything after the pledge, the last certified page and the last change of voters may be dropped. The old rule dropped only an outvoted page.

| Evidence on which a replica takes entries back | Random splits that stall |
| --- | --- |
| Half have another page (before) | 29 of 200 |
| Also: the leader, or two peers, have other entries where ours are committed; a rival is certified | 1 of 400 |
| Also: the leader has our very entries under a later term, which they then take | 0 of 1,000 |

The last case was a page that all five had signed, and held under two terms.

At first two peers' word counted against uncommitted entries too. Any unseated leader leaves those, so in 2 of 64 crash schedules of six a replica logged a lie and went to the gate with no liar.
In one of the next 336, it took entries that a snapshot had just replaced for a conflict.

## Heckling

Pages in 120 rounds among six, while the liar does this four times a second. Before, the first three gave 0 to 6 in 600.

| Lie | Pages |
| --- | --- |
| Answers in a later term | 102 |
| Stands in one | 114 |
| Says that the others have restarted | 117 |
| Restarts itself | 116 |
| Sends heartbeats in a later term | 101 |
| Stands before one replica at a time | 96 |
| Acts as the leader of each term | 110 |

Starts are now signed by the replica that they name. A signature goes only to a peer that has not shown that it knows the start, since six in every heartbeat would add 384 bytes.

What failed on the way:

- An allowance of two later terms for each peer was not enough. Each of five leaders had its own, and the waits doubled with each lost term, so 2 of 64 seeds stalled for about 30 s. A leader of under 10 s now ignores one peer altogether.
- Replicas granted a trial vote and then ignored the real one. One crash schedule of four, with no liar, went a minute without a leader. The trial now has the same test.
- The last lie gave 0 pages. Short terms stretched the wait for an election to 6 s, and replicas forgot whom they had passed over after 3 s.

## What stayed open

[Locks](locks.md) have since replaced most pledges, and the rules for taking entries back.

A leader can let one follower alone hear a quorum, and then outvote that page at the others. One such victim recovers. Three have signed three pages, and none can be certified.
Among four, one victim is enough, since every page needs it. A page that names other replicas is pledged before it is confirmed, so there a plain split is enough. A tester showed both.
To free them safely, confirmations would have to be signed and numbered by view, with a change of view that shows which page may have been certified. That is PBFT in place of Raft, and was not built.
Odd sizes take nothing back: a stale confirmation could then outvote a page that witnesses had vouched for.
