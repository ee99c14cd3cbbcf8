# Encrypted reads at the front

## The problem

A front had one kind of subscription, whose share is 4.5 kB and is never wanted again. A question is 38 kB in a city and 563 kB at most in a country, it must reach a second relay, and any bytes make one.
A third of a relay's phones, returning with new questions, bring 530 MB that must leave again by the uplink that carries every new page.

## The choices

Only the chosen designs were built. The others' numbers are computed.

| Question | Chosen | Set aside |
| --- | --- | --- |
| Where the two kinds part | In putting an answer together, and in a subscription's weight. A light page is a piece that four replicas add to, and a run is a piece with halves and a voucher | A second front would have copied the queues, the watch and the limits |
| Weighing a question that is named by its hash | `Ask` says how many slots it has, and the partner checks that | Weighing it at its first answer lets a stranger hold 16 slots for the price of two, by never reading |
| A question's way to the partner | On the same link, behind every new page. The front says nothing more of that share until the socket has taken the question | In order with other frames, 530 MB would hold up every `Read` for 4 s of a 1 Gbit/s link. At a lower rank without that rule, `Read` and `Close` overtake it. A second link needs an acknowledgement, and so a round trip |
| Questions that wait for the link | 2 MiB stay in memory, and the rest are recalled from the front's own relay | Keeping them all lets one slow partner pin hundreds of megabytes |
| Hash first, or bytes first | Bytes if the phone sent bytes, since her question is then new | Always trying the hash costs each new phone a round trip between relays |
| Who is blamed while a question waits | Nobody for 8 s, and then the partner is *full*. It is *silent* only if its socket takes nothing for 1.5 s | Calling it silent makes a crowd change partners and queue again, and a phone drops a front that does that often |
| Memory for questions on their way in | It is counted as bytes arrive, with the last quarter kept for small networks. Before that they wait in their own sockets | Reserving by a frame's stated length lets 900 heads of four bytes fill the room for a minute |
| Strangers' scans | A network may lead 16 at a front, and may ride along with any | Light scans have 8 leaders in all, but a replica can share only the scans that it knows of |

## What failed

- **A phone was cut off for her own first pages.** A connection could leave 64 KiB unread, which was 145 light pages. The benchmark's phones with 16 questions passed that with one `Follow` each, and so would a real phone with 16 slots and wide columns.
  The limit now grows with her questions.
- **A following cost the same whatever its slots.** So a stranger who started one again and again could have put 300 MB a second among the new pages. We found that by arithmetic, and not in a run.
- **Two of the tests' guesses were wrong.** Questions that are recalled together come back in any order. And a question that is named by its hash while the first copy is still being decoded can be called unasked, which costs the phone one more upload.
