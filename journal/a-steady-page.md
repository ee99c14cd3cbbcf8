# What a steady page costs outside the arithmetic

## The problem

With 18,000 encrypted phones on six relays that share one core, a phone's page took 117 µs in 0.8.0, and only a third of that was its two answers. The aim was two thirds of the whole.
**It takes 0.88 of what it did, so the aim was missed.**

## Method

The relays and phones are real processes on loopback, with 16 buckets and ten organizers, on a shared virtual AMD EPYC. Times are the kernel's own for each thread, over 16 s.
One build took 78 and 98 µs within five minutes, so separate runs show nothing under a fifth. **So two builds ran at once: three relays of each, in one federation, on one core.** Two groups of one build then agreed within 1%.
That hides about half of any change to the mesh, whose packets cost both ends.

## Where the time goes

In µs for a phone's page. These are two windows of one run, and the second is the worse.

| Thread | 0.8.0 | Now | The least, by estimate |
| --- | --- | --- | --- |
| Answers, [which have their own entry](cheaper-answers.md) | 35.6, 35.9 | 27.2, 27.4 | |
| The pacer and phones' tasks: one write for each phone | 23.3, 24.2 | 21.6, 22.7 | 17 |
| Links to partners, and joining answers | 11.3, 11.7 | 9.9, 10.2 | 4 |
| The mesh's sockets | 17.4, 18.3 | 16.7, 17.4 | 5 |
| Replicas and their disks | 13.3, 13.7 | 13.3, 13.6 | 4 |
| The rest | 3.0, 2.3 | 2.2, 2.7 | |
| In all | 103.9, 106.1 | 90.9, 94.0 | |

The write's floor is the 16 µs that the kernel took for it, which on loopback includes the phone's side, and one for the cipher. With packets of 1,500 bytes an answer was two segments and one acknowledgement, so no packet is spare.
The other floors are guesses: two copies of an answer with their cache misses, 20 µs for a datagram at both ends, and the signatures.

## Each change

| Change | Gain by itself | Kept |
| --- | --- | --- |
| The pacer writes to a phone itself, and her task sleeps on. Frames get their full length at once | Writes and links, 0.87 and 0.92 in two runs | Yes |
| A heartbeat's answer really waits for the next heartbeat | 15% fewer datagrams. With no phones, the mesh's thread took 0.86 and 0.93 in two pairs of runs | Yes |
| A newcomer's `Following` and published pages share a write | 7.2 writes for each phone in the 20 s after a restart, against 8.8. The pacer took 0.90 | Yes |
| mimalloc, preloaded | None, for 40 MiB more | No |
| glibc's huge pages, with a padded heap | 0.95 of all but the answers, which took 1.12. It took 90 MiB more | No |

**A heartbeat's answer had never waited.** It was queued for the relay's own next heartbeat, but any acknowledgement flushed the link, and one came 15 ms later. A capture of the packets showed it, and no profile did.
In a large federation two relays seldom lead shards for each other, so the gain there will be less.

**A `Following` after an upload does not wait,** since the phone takes her upload to be under way until then.

We expected the allocator to matter, since it has a tenth of the samples. Probably its time is the first touch of cold memory, which any allocator has.
An incremental build made the answers 70% slower and the rest hardly at all, so it is no good for timing.

## A return

All six relays were killed for 10 s. A return's cost is their processor time until 12 s after 99% were back, less that of idle relays and of the steady pages of those who were in. Each build had its own phones, and the runs alternated.

| | 0.8.0 | Now | Ratio |
| --- | --- | --- | --- |
| µs for a phone | 1,222; 1,615 | 867; 663 | 0.71; 0.41 |
| Seconds until 99% were subscribed | 30; 35 | 21; 13 | |

That has all of this release's changes, and not only this entry's. **By this count a return costs about half, and not a third.** These runs had no surge and no limits on connections, and their phones had only two cores.
[What a return costs](what-a-return-costs.md) has the storm with both.

## What stands in the way

The mesh and the replicas take 30 µs with or without phones, and the write 16 in the kernel. With the answers that is 73, where the aim is 70, before any link, cipher or bookkeeping.

The mesh's 30 µs are 1,500 wake-ups a second at about 90 µs each, and no function has 4% of them. Six processes share the core and 18,000 phones' questions pass through its caches, so each wake-up presumably starts cold.
Only fewer messages would help much: slower heartbeats, or signatures that go through the leader. Both change how soon a shard recovers or publishes. The `dist` profile [gains a ninth](relay-cpu.md#each-change), and these runs did not use it.

Worked out and not built, at 1 to 2 µs each: writing an answer's shared half from one buffer, putting partners' greetings on a common clock, and keeping relays' public keys decoded.
