# A model's review of the cryptography and the round

A language model that wrote none of the code read it against docs/threat-model.md. No cryptographer has. This is the
first review, with its outcomes at the time; journal/second-review.md takes up findings 5 to 9.

## Method

For each row of the threat model we listed what that adversary can choose (slots, keys, rounds, directory versions,
commits, answers, timing), followed each choice through the code, and asked two questions. Does anything that it sees
next depend on what is real? Can an agent or a phone now give a wrong answer? Findings come from reading, unless a test is named.

## Findings

The first three have one root. The threat model said that certificates make "a lie by a minority useless". They do not.
A follower signs what the leader calls committed, and Raft takes any peer with a higher term for the leader. Two
majorities of five may share only the liar. Four signatures of five would rule out a fork, but a shard would then stop
with two replicas down, so we kept three and made clients stop relying on certificates for more than they prove.

| | Severity | Finding | Outcome |
| --- | --- | --- | --- |
| 1 | High | One replica can get a round of the next century certified (`one_liar_can_get_tomorrows_round_certified`). Agents and phones took a certified round for the time and erased all earlier keys, so one relay could end every enrolment in the federation | Fixed: keys go only when the local clock agrees |
| 2 | High | A fork turned light reads into an oracle. The liar serves one branch's digests and answers over the partner's branch. The sum verifies only if the chosen column is older than the fork. Cover is redrawn on a retry and a wanted column is not, so retries name the recipient | Fixed: the partner answers only over the chain that the phone verified |
| 3 | Medium | An opener could label a page with the previous directory. An organizer's new device counted it saved, while phones scanned it under her old key | Fixed: such a page counts as missed |
| 4 | Medium | A light run with `--once` ended when nothing more was wanted, so its length counted the member's alerts | Fixed: refused |
| 5 | High | One replica can fork or permanently stop its shards, and so lose a saved alert | Not fixed. The threat model now says so |
| 6 | Medium | Phones learn of a revocation from page headers, which one replica can hold back | Stated |
| 7 | Low | A hit costs a phone a proof check and a row. That can shift the hang-up after a single run, and the pace at which it drains a backlog that a replica streams at it. A relay can also time an agent's handshakes | Stated, not measured |
| 8 | Low | Erased keys may survive in freed disk blocks. A stolen laptop's unanswered invitations still work. A gatherer with a member's key had no row | Stated |
| 9 | Medium | An opener can repeat one column's tags until its recipient's light reads overflow. She loses alerts until she switches to whole reads, and switching shows that she was the recipient. Skipping repeated tags would let a false copy hide the true one | Fixed after 0.1.0: [light-reads.md](light-reads.md#an-opener-that-repeats-a-column) |

Checking committed rounds against the follower's clock would not have fixed the first. The last committed round also
counts as a clock, so that a slow replica keeps working, and a liar can walk that forward by 4 s with each commit.

## What we tried and could not break

| Part | Attempts |
| --- | --- |
| Records | Rogue and small-order pseudonyms; a fellow recipient rewrapping the key, moving a record or flooding parts; Ed25519 signatures or X25519 under the same device key as an oracle; repeated salts and nonces. journal/record-security.md matches the code |
| Text coder | Overflow in the model (the largest product is 4.278 × 10⁹, under 2³²), and a text that does not decode to itself. Either would be a saved alert that no phone shows |
| Tickets | Two dealings under one derivation, by restarts or by duties sent to all three gatherers; equal slots; repeated parcels; the sort's running time |
| Agent | Any frame whose answer depends on the outbox; a column published in another round, day or bucket |
| Light reads | Without a fork, an altered answer fails for every choice of column |
| Budget | Each step of the argument in docs/budget.md. A relay that alters its half of a proof's check can work out the verdict beforehand, so learns nothing from it |

Merkle nodes have 16 bytes, on the ground that a collision must be found within a round. A lying leader can stall
for as long as it likes, so the real bound is 2⁶⁴ hashes, for a fork that it can have anyway.

## Libraries

Read in each library's source, at the version that is locked.

| Library | The code assumes | Verdict |
| --- | --- | --- |
| raft 0.7 | `take_messages` may go out before the sync | True: it is empty except on a leader |
| | Nothing reaches Raft between `ready` and `advance_append`, which asserts so | True: a stalled node drops messages and ticks, and refuses rounds |
| | A stored vote may be replaced by the replica's own id | True: `load_state` takes any vote, and checks only the commit index |
| rustls HPKE | A bad encapsulated key is an error, and a second encoding of one does not open | True: its bytes are hashed into the secret |
| rustls TLS | A custom client verifier makes a certificate mandatory | True by default |
| SQLite | A truncated journal with `synchronous = FULL` is a durable commit | True: it syncs after truncating |
| | `secure_delete` erases old keys | Only in the database file: finding 8 |

SQLCipher is not in the product.

## The clock and flapping tests

Keeping wrong clocks to a fixed minority was right for the rule that no future round is certified, which cannot hold
once a majority has been ahead. But it also dropped hopping clocks from the checks that must always hold: no fork, no
lost round, one leader in a term. And the schedules ask for progress only after the clocks are put right. The flapping
test ran for 25 s, inside the 30 s for which a replica stays reluctant, with cuts too short to cost a leader its post.

The old tests stay, with their seeds. Three were added, with limits chosen before the first run: a page for nine
rounds in ten and no gap over 5 s, during 150 s of simulated 500 ms rounds.

| Test | Result |
| --- | --- |
| Random schedules in which any clock may be wrong, ending a day later | Seeds 0 to 1,999 pass |
| The first replica's links flap, in three rhythms | 279 to 290 pages of 300, longest gap 3.3 s |
| Two clocks of five wrong, the leader's among them | **Failed**, with a gap of 5.5 s. Now 294 pages and 3.5 s |

The leader had handed over to the other wrong clock, whose owner had not yet reported itself reluctant. It now passes
over a peer whose clock looks off. The lead does drift back to a flapping replica every 30 s, at the cost shown.
