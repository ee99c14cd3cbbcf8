# A door that keeps up

**Problem.** After all relays restart, each must take its phones back in about 10 s. On 20 relays of four cores, only 20,000 of 250,000 phones were in after 6 s, and a relay then let in 700 a second. A city's relay needs 5,000.
[What a return costs](what-a-return-costs.md) has the processor time. This entry is about the waiting that the door added to it, and about sharing the uplink.

## What held phones up

A caller passed five throttles, each of which took another's delay for overload.

| Throttle | What it did | Now |
| --- | --- | --- |
| The window | It began at 32, and a served phone added one place. Every 100 ms in which anything was slow took a twentieth off, and it then grew a quarter as fast for 5 s | 256 places a core, and one for each phone served in the last second |
| The dispatcher | It gave 32 handshakes at a time, to a thread that wakes every 10 ms | Gone for callers. They get a quarter of the uplink, by a gate that costs nothing while it is open |
| Making way for the front | Each such 32 waited for the front's thread, and then for the door's next waking. By reading, these two allowed about 1,600 a second | Gone for callers. Handshakes have the lowest priority in any case |
| The gates for requests | They limit what strangers can make a relay do, and do not bind in a return | Kept, with turns by bytes |
| The threads | | At most 128 callers wait for one, so that the rest still get notices |

Browsers and whole readers cannot say why they come before the handshake, so they still pass the dispatcher.

A relay also shook hands during the second that its shards take to recover, and then refused those phones. It now waits for that, for up to 3 s.

## Why the window is not simply fixed

We meant to use a fixed number for each core. These are sums, and only the last row was run on real processes.

| Window | A quick relay, whose returns take 0.6 s of round trips and beats | A relay that needs 8 ms for each phone |
| --- | --- | --- |
| 256 a core | 430 a second and core, where a core can take 1,700 | 2 s of work waits |
| 1,024 a core | Enough | 8 s of work waits, in front of new pages |
| 256 a core, and those served in the last second | It grows until about a second of work waits | 3 s |

The second term is the relay's own speed, measured by what it has done. Nothing is remembered for longer, so a slow moment costs only that moment. The window falls to 4 while pages are late, and is whole again at the next look.
A phone that took over 2 s adds no place, or a relay that answers in bursts would get more each time.

**Uploads** need no limit of their own. The fixed part is at most what the uplink passes on in a second, and an uploader keeps her place.

**A full link on the phones' side** makes handshakes and uploads crawl. If those places were freed, the door would send that link more. If they were kept, they would shut out other networks.
So after 2 s such a place counts only against networks that already have a sixteenth of the window, and after 10 s against nobody. That also raised the number of networks that it takes to [stall the door](bugs/strangers-stall-the-door.md) from about 100 to 1,300 a core.

## Round trips

A return took five: TCP, TLS, the upgrade, the keys and the question. The upgrade now asks for the keys, and their frame shares a packet with the 101. That leaves four, and saves the relay a read and a write.
We did not send frames before the 101, since a relay of 0.8.0 would lose them. Accepted sockets also begin with delayed acknowledgements, since each of her first messages gets an answer. We did not count what that saves.

**Three is out of reach without a cost.** She must seal to her partner's key, which is new after a restart. The relay could send keys with its half of the handshake, but it would need her bucket, which would then travel in the clear.
A TLS ticket would link her visits.

## The uplink

New pages go first, as before. What they leave is now shared equally, by bytes, among questions for partners, answers for other fronts' fetches, and phones' fetches. Within the last, networks get equal bytes.
That mended [`uploads-starve-fetches`](bugs/uploads-starve-fetches.md) and [`greedy-runs-starve-wakeups`](bugs/greedy-runs-starve-wakeups.md).

We set aside a window for encrypted scans that is sized by the uplink. A crowd's fetches wait up to a minute for their departures, so they would have filled it without sending anything.

## What is left

- A crowd of browsers has still not been tried.
- A crowd from under 16 networks still [gets no notices](bugs/crowd-without-notices.md), but its queue is now short.
- A relay with far too many phones [still takes in more than it can keep](bugs/crowd-overshoots-a-relay.md).
