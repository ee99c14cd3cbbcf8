# The drop

A member had to carry a 163-character code back to her organizer. [docs/drop.md](../docs/drop.md) describes what replaced that. The figures here are computed.

## Whose key

| Option | Verdict |
| --- | --- |
| The slip's one-time key | An agent would try each reply against each open slip: 6,000 multiplications where one will do |
| A lasting key for replies, in the slip | A thief reads who leaves for ever, and members from earlier releases have none |
| The device's key, from the directory | Every phone has it, and a revocation replaces it. But a phone with an old directory seals to a thief's key |
| **The device's key, from the slip or the directory, whichever is newer** | Chosen. It adds about 51 characters to a slip's link |

The agent keeps its last three keys, since an old slip and an old directory can meet.

## A flood

Pushing out the oldest replies lets a flood erase those that wait for an agent that is off. Pushing out the heaviest network's means keeping a network beside each reply, for whoever seizes the relay.
A fixed quota must be small against floods, and large for a meeting hall's one address. So nothing is pushed out, and a network's share follows the free room. Its weakness is that a drop that was filled stays full for a week.

## A second answer

Keeping a slip's secret after its first answer would let the organizer switch to the second with one click. But that secret and the reply, which anyone can archive and her device's key opens,
give back the chain's first day. So the secret is still erased, and she cuts off the first phone and prints a new slip.

Three cases were not obvious at first:

- A stranger can answer and then leave, which opts the owner out. So the owner's answer counts as a second one even when no phone is enrolled.
- A leave can be fetched from one relay before its reply is fetched from another.
- A restored backup forgets that a slip was answered and its phone cut off, while a drop still holds that answer. So slips that were open at a review or a change of key need her word.

## The clock

A fetch from each of 48 relays every 45 s is 92,000 requests a day, or about 45 MB at 500 bytes each. A handshake for each would be several times that, so the period stays under a relay's idle limit.
The mesh links would be cheaper still, but a flood would then share them with offers.

## Why an answer waits

Drops have no order among them, so another phone's answer to the same slip may be in one that has not been read. Two unread drops hold nothing up, since they cannot hide all three copies of a reply.
