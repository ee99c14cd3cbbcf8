# What links cost an agent's processor

Parity and notes went with the committee: see [plain-quinn.md](plain-quinn.md).

## The problem

With QUIC the city's 300 agents took 8.3 to 10.5 cores, where 0.3.0's took 5.5. With `--lossy`, one 32-core machine lost a fifth of its rounds.

A quarter of the city shows both on 8 virtual cores: 12 relays and shards, 64 buckets, 500,000 members, all 300 agents, and lists with `--cold`. Its agents took 2.06 cores and 0.3.0's 1.36, which are a quarter of the
city's figures. With loss it lost 30 of 503 rounds, and its p99 was 69 s. Every figure here is one run of that load unless it says otherwise. **The machine's speed drifted**: one build took 1.20 cores, and half an hour later 1.78. So small differences mean little.

## The roofline

300 agents and 48 shards make 7,200 offers a second. So the aim of 3 cores is 417 µs for all that an agent does in one shard's round, and she took 1,140.

| In one shard's round | Count | µs at the start | The least, by estimate |
| --- | --- | --- | --- |
| The kernel: datagrams, and waking threads | 23 datagrams, 10 `sendmsg` | 235 | 100 |
| Checking the receipt | 6 points decoded, 7 multiplied | 120 | 60 |
| All else on the links' threads: quinn, the links, ciphers, tokio, the allocator, invites and the offer | 10 messages, 10 acknowledgements, 2.4 KB masked and hashed | 555 | 50 |
| The worker, over half of it SQLite's syncs | Once or twice a second, whatever the shards | 310 | 50 |

Those are from 30 s of the surge, which is dearer than the mean. Ciphers and masks are a few microseconds, so neither another cipher nor another erasure code would gain.

The third row is spread over hundreds of functions, and some that only return a constant, such as a key's `tag_len`, are among the dearest. We take that for cache misses, though the machines have no counters to prove it:
each of 14,400 connections is touched a few times a second, and is cold every time. So the cost follows the **number of events** and of objects that each touches, and not bytes.

## What each change gained

CPU-seconds are from `perf record` over 30 s of the surge. Cores are the replay's own figure.

| | Links' threads, CPU-s | Worker, CPU-s | Agents' cores | A relay's cores |
| --- | --- | --- | --- | --- |
| 0.3.0 | 29.8 | 9.1 | 1.36 | 0.141 |
| The start | 49.1 | 16.7 | 2.06 | 0.218 |
| Notes, and quinn left alone until it has work | 40.4 | 14.2 | 1.85 | 0.198 |
| The directory's index, invites in order of time, and no task for each message | 38.1 | 13.3 | 1.80 | 0.203 |
| The mark written with the progress, distant timers left alone, and no task for each offer at a relay | 38.1 | 10.2 | 1.65 | 0.193 |
| Each agent on one of 8 threads | 29.8 | 8.6 | 1.39 | 0.170 |
| **On one of 4** | 27.7 | 8.4 | 1.20 | 0.148 |
| On one of 2 | 33.0 | 13.0 | 1.51 | 0.195 |

The last four rows have the same relay, so its column shows the drift. Against the relays' time in the same 30 s, the links' threads took 0.68 in a pool, and 0.61, 0.60 and 0.54 on threads of their own. They get half as many threads as there are cores. Distant timers showed no gain that we could measure.
The index and the invites should gain more in the city, where an agent hashed 48 relays for each duty and went through some 30 pending invites after each message.

The same load with `--lossy`:

| | Rounds lost | p99, s | The slowest lone alert, s | A relay's mesh, Mbit/s | Agents' cores |
| --- | --- | --- | --- | --- | --- |
| The start | 30 of 503 | 68.8 | 4.6 | 21.5 | 2.38 |
| Up to the fourth row above | 0 of 371 | 45.0 | 2.6 | 21.9 | 1.73 |
| All of the above; two runs | 0 of 372 | 45.0, 45.2 | 2.7, 2.6 | 21.9 | 1.50, 1.52 |
| With the pause below, a new relay and a new router, while all ran slower | 0 of 372 | 45.0 | 2.8 | 21.8 | 1.94 |
| No parity ahead of pieces and large tables | 0 of 372 | 45.3 | 2.8 | **20.0** | 2.01 |
| Curve arithmetic with AVX-512 | 0 of 371 | 45.1 | 2.6 | 20.0 | 1.83 |

Two eighths of the city at once, whose offers fall due together, still overload that machine: they lost 33 of 210 rounds with that parity and 4 of 192 without.

Parity was an eighth of the mesh's bytes, and most of it guarded messages that have trips to spare. Leaving that out also saved 6% of all packets.

AVX-512 takes a certificate's multiplication from 63 µs to 30, and curve arithmetic from 17% of the links' time to 12%. It is chosen at run time, but must be compiled in by a flag in `.cargo/config.toml`.
`cargo install --git` does not read that file, so it gets the AVX2 code.

**The whole city** with `--lossy` on 32 cores, at the fourth of these rows, in two runs: a p99 of 45.8 and 45.6 s against 101, and agents on 7.0 cores. It still lost 9 and 5 rounds of 1,536.
We suspected that a late event loop makes TCP win its race, and so moves relays' links to a path that loses rounds. On a slice with about four runnable threads a core, no relay's link moved in 14 looks, and no socket overflowed.

## Notes

Of an agent's ten messages in a shard's round, five are three invites and two page numbers, of about 20 bytes each. Each went through quinn at both ends twice, once as a packet and once as its acknowledgement.

| Way | Why, or why not |
| --- | --- |
| QUIC's datagrams | They are acknowledged too |
| A long delay of acknowledgements, so that they ride with the next offer | quinn asks for a round trip at most. Holding its timers back would put the delay into the peer's round trip, and so into every receipt's repair |
| Datagrams of our own that may be lost | A path that drops only those would silence an agent for good, and a hiccup would take all three invites |
| **Ordinary messages whose first try is a datagram of our own** | They keep their numbers, so they arrive once by any path. The next offer's header confirms them for nothing |

A note has none of the old protocol's faults. It goes only to the address that QUIC's handshake proved, at most 32 are unconfirmed, and nothing answers one. Its keys do not change, so it carries only what is public.

The price is that a lost one waits for the link's next note, 0.4 s on average, where QUIC took 0.1. An invite has over a second to spare and she needs two of three. A repeated invite's time left is stale, but she goes by a
median with her own clock, so all three must be lost before she is late. A rota's one invite stays an ordinary message.

Her upload fell from 9.7 to 8.96 GB a day. Her download did not fall: repeats take what QUIC's framing did.

## One thread, and a leak that was already there

We had kept the links on a pool of threads so that an acknowledgement would not wait for the making of an offer, and show how long that took. A real column takes a few microseconds more than cover.

The pool never promised that. When one task wakes, tokio runs it on the thread that watches the sockets, and wakes no other. In a small program that was pinged every 100 µs, a pool of 8 showed 28 of 100 stalls, and one thread all.
So the links now answer nothing for 2 ms from the start of a making. That covers the making, but not a rare wait of up to 5 ms for the handoff's lock, nor a stamp that falls due in the same millisecond.
Spinning for a fixed time would have cost about a tenth more, and sleeping would stall the other agents of a replay.

## Not kept

| Idea | Why not |
| --- | --- |
| Huge pages through glibc's `hugetlb` tunable | 2.14 cores against 2.06 |
| A nap before each wait for I/O, as a relay takes | Not built. It would help 19 agents on one thread, but a lone agent's packets are 4 ms apart, so she would wake more often |
| No copy of each datagram in `Port::sort` | Not built. The datagram is in the cache, so the copy is tens of nanoseconds in an event of 40 µs, and a shared buffer would be pinned by its last message |
| Relays' keys kept decoded | Half of the decoding, which by the profile is 2% of an agent |
| Taking a receipt on the word of the three replicas that she hears from | They are a majority, so it is as strong as the certificate and saves all of the check. But every receipt would wait for the slowest of three, to save a laptop 0.3% of a core |
| Offers as notes, with seats asking for those that they lack | It would remove eight of the nine events that are left in quinn. But acknowledgements are how a thin or broken path is noticed, so it is our own protocol again |

The last two are the largest steps that are left towards 3 cores.

A replay flatters agents in one way: its threads are seldom idle, so their code stays in the cache. One agent in a process of her own took 0.065 core in `benches/agent-traffic.sh`, on a busy machine and with the bridge's work.
