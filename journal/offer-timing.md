# Keeping a surge out of an offer's timing

## The problem

Offers are the same size whatever is real, so their timing is what is left. An agent that signs 600,000 notifications
and writes them to SQLite is busy exactly when it has something to hide, and the gatherer sees every offer arrive.

## The design

The agent is two halves on separate threads. The wire does what relays can see, and the desk does what depends on real
alerts, at a lower priority. The desk leaves masked columns on a shelf. The wire takes what is there, waiting at most
5 ms for the lock, and fills the other lanes with random bytes. It seals a twentieth of a round early and then sleeps
until the offer is due. That margin costs every alert 100 ms.

## Measurements

[experiments/offer-timing](../experiments/offer-timing) records two moments of each offer: when sealing ended, which is
when an agent with no margin would send, and when the clock released it. The figure is how often an offer in a surge was
later than one in the 30 s of silence before it. Chance is 0.5, and with 80 and 100 offers the standard error is 0.04.
Each offer had about 600 parcels. One run each, on a machine that was doing other work.

| Surge | Cores | Niceness of the desk | Sent when sealed | Released by the clock |
| --- | --- | --- | --- | --- |
| 400,000 personal alerts being handed in, which keeps a core busy | 1 | 0 | 0.76 | 0.59 |
| | 2 | 0 | 0.59 | 0.64 |
| | 1 | 5 | 0.65 | 0.47 |
| | 2 | 5 | 0.57 | 0.45 |
| | 1 | 10 | 0.49 | 0.48 |
| | 2 | 10 | 0.51 | 0.57 |
| One merged alert to 60,000, a third of a core | 1 | 0 | 0.73 | 0.53 |
| | 2 | 0 | 0.63 | 0.48 |
| | 1 | 10 | 0.64 | 0.40 |
| | 2 | 10 | 0.69 | 0.58 |

Neither measure is enough alone. A low priority with no margin left sealing 2 ms slower in the merged surge, and a margin
with no low priority left the release late while SQLite was busy. With both, the runs scatter around chance. These
samples rule out a shift of a millisecond, not one of tens of microseconds, which a patient gatherer on a quiet network
might find. A machine so overloaded that sealing overruns the margin has no protection from it.

Niceness 10 was the first choice. With ten runnable threads a core, `lantern check` then saw an express alert wait 6 s
for the desk. Niceness 5 gives the desk three times the share and did as well above.

The margin was at first a fixed part of the round. In a federation with few shards one offer covers 43 buckets, and
sealing took 30 to 130 ms of the 100. It now also grows with the number of parcels, which is public.

## Once a round, without the disk on the path

An agent may offer only once for a shard and round, across restarts.

| Option | Verdict |
| --- | --- |
| Record each offer before sending it | An fsync on the path, behind the outbox's own writes: a surge would show at once |
| After a restart, offer only in rounds that the clock has not reached | No disk, but a clock that was set back gives a second offer |
| A lease: a file names a round 10 s ahead, and is renewed in the background | Chosen. A crash costs up to 10 s of silence, and a clean stop hands the rest back |

These were weighed on paper. The lease still ties offers to the disk: if a surge stalls it for over 6 s, offers stop,
and that shows. That was [later mended](bugs/stalled-disk.md). The lease follows the rounds in signed invites rather than the agent's clock, so a clock that is a day
ahead cannot lock the agent out for a day.

## Every receipt is checked

The plan was to check a receipt's signatures only when real parcels were in flight, since those checks are nearly half
of an idle agent's CPU. But an agent must then act on a forged receipt by asking another replica, and only an agent with
something real would notice the forgery. One altered replica could probe every organizer in every round. So all are
checked. An idle agent costs 0.013 of a core (300 agents and 48 relays, at the `baseline` commit).

A replica that sends each receipt just inside the silence limit could also hold an agent ever further back. Only a
receipt within two rounds of the latest invite now counts as a sign of life.

## Express parcels do not wait for an answer

A round that fails leaves no receipt. The next round's receipt settles it, but comes after that round's offer, so a
parcel that waits for its answer loses two rounds for one failure: 4 s against a target of 5. An express parcel with no
answer by four fifths of a round is therefore drafted again, masked afresh. If the first copy was saved after all, the
phone drops the repeat. Relays see nothing, since the copy takes the place of cover. A shard does this at most once in four
rounds; otherwise receipts that are always slow would never confirm any copy. Bulk parcels wait, because other work
fills their lanes meanwhile.
