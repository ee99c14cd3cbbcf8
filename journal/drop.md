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

Drops have no order among them, so another phone's answer to the same slip may be in one that has not been read. A few unread drops hold nothing up, if they cannot hide all the copies of a reply.

A drop that had answered 50 times used to count as read, since 50 full answers empty it. But a busy relay gives as few as six replies in one. It now counts as read once it has given 50,000.

## How many copies

With three copies, [three dead relays stopped every join](bugs/three-silent-relays-stop-joins.md). To do without `f` relays, a code needs `f + 1` copies, and a phone must be able to place them while `f` others are dead. That takes `2f + 1` relays.

| Option | Verdict |
| --- | --- |
| A time limit on the wait | A stranger is enrolled when it runs out |
| Six copies, or as many as the phone could place | Tried, and undone: the phone said "posted" with three |
| Show the organizer the answers that wait | She would confirm every join on an ordinary day, and learn to accept unread |
| Post to every relay | A city's drops would each hold every code: 16 times the room, and 48 connections for a join |
| Relays pass codes to each other | A second replication protocol, and the phone would still need to know when it is done |
| Half the relays in an even federation, on one side or the other | It survives one more death. But with the network cut in two, a stranger on the agent's side passes an owner on the other |
| **A majority or six, and the agent reads a majority and all but five** | Chosen |

No rule can protect an answer that reached only relays which the agent does without: to the agent, that is the same as no answer. So "posted" now means the whole quorum, where it meant one copy.
The phone's retries changed with it. One copy used to put it on the schedule for full drops, whose second wait is ten minutes. Now only refusals do, and they never end the attempts.

The first design forgot the browser app, which reaches only relays with a web address. If few have one, its copies are few, so the agent checks that set too.

It also forgot that federations grow. A second model found by reading that a code with two copies among three relays was passed once the federation had five, and both holders were dead.
The agent now checks every set of relays that was in force within a drop's promised week. Checking all sets ever would let two founding relays stop a city's joins for good.

**Cost.** A city's code takes six posts for three, so its 48 drops take 400,000 posted codes a week where they took 800,000, repeats included. An organizer who runs one of the 48 relays sees the address of one joiner in eight, for one in 16.
A federation of four no longer enrols with two relays dead.
