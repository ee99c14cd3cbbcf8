# Timing 600,000 deliveries without 600,000 phones

## The problem

The figure that matters is the wait of the slowest 1% of 600,000 notifications, and every one must be
checked. A live phone is two threads and a TLS connection, and a process may open 20,000 files, so one
machine holds some thousands. The rest must be verified some other way, which must neither flatter the
wait nor take the CPU that the rounds need. The 300 agents alone hold 14,400 links.

## Members who are not live

| Option | Verdict |
| --- | --- |
| Scan each page for all its members as it arrives | Not built. The scanning would compete with the offers, and a queue of scans would show up as waiting that no real phone has. |
| Pull the logs at the end, and take the round's time as shown | Not built. It hides failover, shedding and slow replicas, so it looks earlier than any phone could. |
| One real phone for each bucket notes when each page arrives; scan afterwards | Chosen. |

The chosen way can be checked against the live phones, which are a random sample. Measured on the
baseline's Zipf citywide alert, 32 shared cores:

| | Notifications | p50 | p99 |
| --- | --- | --- | --- |
| All | 600,100 | 47.6 s | 95.5 s |
| Live phones | 2,099 | 44.8 s | 94.7 s |

The live row includes 100 lone alerts, which pull its median down. Scanning for 648,000 members took
under 10 s after the relays had stopped.

Pages wait on disk and not in memory: at 3,000 bytes a second for each of 256 buckets an hour is 2.8 GB
(estimated).

It does not carry over to light reads, where a phone gets nothing from a page until its next fetch.
Running the fetches for everyone would need the relays and real time. Adding the worst live delay to
everyone would let one member with 25 organizers set the median. So each takes on one live delay in
turn, and the docs say to quote the live figure.

## One process or several

The first plan was one process for agents, phones and faults. With partitions that is 14,400 agent
links, 2,256 phones and 6,768 forwarder sockets: over the limit. Separate processes for parts of the
organizers and of the phones were needed for separate machines anyway, so one machine now runs exactly
those parts, with the start and the stop on their standard input. It also gives agents' CPU and memory
apart from the phones'. Parts only record; one judge reads all records (12.6 MB for the run above).

## An eighth of the city

With one bucket to a parcel the whole city takes about 16 cores (estimated from the eighths), so its
variants could only run one after another. Given about one core of a crowded machine it did not drain
in four minutes, with agents still redialling. The wait depends on the bytes in a bucket, so an eighth of
the buckets, members and notifications, with all 300 organizers, should give the same wait. Measured at
the baseline: a p99 of 92.8 to 93.3 s for the eighth, against 95.5 s for the whole on a busier machine.

It is not the same in two ways. The recipients of a small send share a bucket, and so a text, more often
among 32 buckets, which flatters a trickle. And 300 organizers' express allowance falls on an eighth of
the buckets, which should hurt lone alerts among personal texts: their p99 was 11.7 s in one run on a
crowded machine, and the two causes were not told apart.

## Knowing when the phones are done

A part of the phones does not know what was saved. A whole reader is done when it passes the last round, but a light reader
passes no pages, so it waited until it had shown all that the workload sent it, or for 16 fetches with nothing new. One refused
or pending notification therefore cost 159 s in silence, and a run on separate machines was interrupted and lost.

Sweeping the bucket's pages would give the exact number owed, but a part watches only its own share of the buckets. A shorter
patience would call a slow phone's alert missing. The phone already says whether it is current, which vouches for everything
older than 14 s and a tick, so the part now takes its word, and the judge still checks it. With one refused send and a 9 s tick,
a replay took 48 s in place of 181 s (one run each). A signal now ends the wait and keeps the record, with an alarm.

## Leaving nothing running

`PR_SET_PDEATHSIG` needs `unsafe`, is Linux only, and fires when the spawning *thread* ends. A shell that
reads a pipe and then kills its own process group has none of those faults, and reaches paused children.

Picking a free port, closing it and handing it to a relay races with every outgoing connection on the
machine, again at each restart. A socket that stays bound with `SO_REUSEADDR`, and never listens, keeps
the port for the relay.

## What went wrong

- The stage for separate machines first held founded logs. Relays take copied logs for a lost disk, so
  all of them would have waited for each other. Each machine now founds its own.
- A test of 300 notifications got 252 saved in 16 rounds. Its largest roster had one lane, since lanes
  were a share of the stated peak. The same cause made a 4,096-byte text in a federation of two members
  take 44 s beside 45 idle columns a page. Lanes became a share of the rosters when those are smaller.
- A phone often has the page before the agent has the receipt, which gave negative times from saved to
  shown on paper. Both prove the save, so `saved_ms` is the earlier.
