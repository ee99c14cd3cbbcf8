# Links on QUIC

## The problem

Release 0.3.0's links ran a datagram protocol of our own ([links.md](links.md)). It lost no rounds, and had the faults that a young transport has. All were reproduced:

| Fault | 0.3.0 | Now | Held by |
| --- | --- | --- | --- |
| What bulk leaves a CUBIC flow | 10% | 35 to 79% | `benches/sharing.sh` |
| Blind acknowledgements aim a relay at any address | 14.6 KB became 22 MB | At most three times what was sent | `an_address_that_does_not_answer_…` |
| The costliest short datagram | 221 µs | 0.7 µs | `cargo bench --bench hostile` |
| Half of UDP lost, TCP sound | An urgent alert waited over 25 s | No message waits 1.5 s | `with_half_of_udp_lost_…`, 30 seeds |
| The MTU shrinks | 11.5 s to move to TCP | Under 1 s | `when_the_mtu_shrinks_…` |
| A hung agent | Kept for ever | Dropped in 10 s | `a_hung_peer_is_dropped_…` |
| Keys | Never changed | Hourly | `an_idle_link_lives_through_hours_…` |

The tests are in `crates/link/src/session/tests/faults.rs`. They run quinn under a fake clock.

## What we had wrong about quinn

- "Parity needs to know the packets' boundaries." It does not. A lost packet is one run of at most 1,208 bytes of a stream. XOR the stream with itself at that stride, and any such run
  meets each byte of the sum once, wherever it starts. Unordered reads say where the gaps are. So parity needs no acknowledgements of its own, and no Reed-Solomon, whose decoder was the 221 µs.
  A sum is as long as a packet's payload and does not fit a datagram, so it goes as two halves.
- "With TCP beside it, QUIC's handshake has nothing left to do." True, and it costs about 4 KB each way once. The ticket keeps strangers from making a relay pay for one.
- "Two to three times the processor." That was quinn's own runtime, with a task for each connection and another for each message. We use only `quinn-proto`, under the one task that the links already had. It still costs more than our protocol did: see below.

## The choices

**A stream for each message**, with our own numbers on top. A stream for each sequence would save a few bytes, but a message must be able to move to TCP and be delivered once, so the numbers are needed anyway.

**Parity from the start.** The earlier benchmark put a chain's p99 at 0.89 s on quinn without it and 0.46 s on our protocol with it, and the aim for a lone alert leaves no room for the difference. The real round was not run on QUIC without it, so whether the musts alone need it is not known.

**Parity as the tail probe.** At a timeout quinn sends only pings, so a lost last packet of an offer costs the timeout and three one-way trips. One block's parity, sent with the pings, makes that one trip: under 110 ms on a path of 60.

**Two windows in one connection.** A second connection for bulk would double the handshakes and the acknowledgements. So the controller adds CUBIC's window to the bytes of bursts in flight, and stream priorities keep each to its own.
Bulk is told from a burst by its lack of rests, and not by its messages' size, since a backlog can be cut into messages of any size.

**Turns, not a split window,** for an agent's 48 links. quinn needs about three packets of window to send at all, and 48 such floors are more than a 10 Mbit/s path holds.

**A race, not a threshold of loss,** to choose the path. A full link, a shrunken MTU and a policer all lose much, and only a trip over TCP tells them apart.

## What failed

| First try | What happened | The cure |
| --- | --- | --- |
| TCP wins by any two prompt trips | A full queue passes short knocks and drops long packets, so 43 to 46 of 48 links moved to TCP, and left CUBIC 3 to 7% | A trip that met a queue counts an eighth, and bulk takes turns over TCP too. Together: 70 to 72% |
| CUBIC hears of a loss if the smoothed round trip is 4 ms over the least | That is always so, since quinn sends ten packets at once. Bulk used 0.20 of 10 Mbit/s with 1% loss | The quickest packet of a round trip, against 8 ms: 0.48. Against 15 ms, above the peer's delay of acknowledgements: 0.84 |
| Equal priorities within a class | On 1 Mbit/s, 2 of 15 messages' worth of packets made whole messages. quinn puts a stream with a lost packet behind its equals | A priority for each stream, by age |
| CUBIC's window as it is | quinn stops a packet short of it, so the least window was one packet, and the link moved to TCP | At least four packets, and two more |
| The burst window shrinks to 0.7 in each round trip | 14% of a minute's packets overflowed 1 Mbit/s, nearly all in the first 2 s | It also loses whatever the old window goes on to lose: under 10% |

`benches/sharing.sh`, one run, with the share of the carried bytes that were CUBIC's. The path has no delay but its queue, since the kernel had no netem.

| The router's queue | One link, 1 MB messages | One link, 25 KB | An agent's 48 links |
| --- | --- | --- | --- |
| 20 ms | 35% | 66% | 70% |
| 100 ms | 66% | 70% | 72% |
| 400 ms | 55% | 53% | 79% |

## The price

`benches/lossy-slice.sh … --cold` on 8 virtual cores, one run each. The router's work in the kernel is charged to senders.

| | Rounds lost | The slowest of 25 lone alerts | p99 | A relay's cores | Agents' cores |
| --- | --- | --- | --- | --- | --- |
| Release 0.3.0 | 0 of 186 | 2.74 s | 51.5 s | 0.192 | 0.94 |
| With followers and timetables, before QUIC | 0 of 186 | 2.62 s | 52.3 s | 0.210 | 1.16 |
| With QUIC too | 0 of 185 | 2.71 s | 52.6 s | 0.301 | 1.52 |
| The same again | 0 of 191 | 2.71 s | 52.7 s | 0.305 | 1.54 |
| Parity serialized in one piece, and a cheaper hash for links | 0 of 185 | 2.72 s | 52.6 s | 0.271 | 1.36 |
| The same, with mimalloc preloaded | 0 of 191 | 2.73 s | 52.6 s | 0.299 | 1.42 |

The profile is flat. Of the agents' time, a third is the kernel's, 13% quinn's, 8% the links' own and 7% the allocator's. A shard's round is ten messages and ten acknowledgements for each agent, so fewer messages would gain most.
quinn will not delay an acknowledgement past a round trip, so they cannot wait for the next offer. mimalloc gained nothing, and link-time optimization was not tried.
The agents' gain in the fifth row is more than its two changes explain by the profile, so take cores to be good to a tenth.

One thread for all of an agent's links would save wake-ups, and was left: an acknowledgement would then wait for the making of an offer, and show how long that took.

In IP bytes a one-packet message costs 68 more than its length, as before, and its acknowledgement 57 against 73.

## What is left: 1 Mbit/s with 3% loss

`LOSS_PERCENT=3 SECONDS_TO_RUN=85 benches/thin-link.sh` on 32 idle cores, with two lanes of 224-byte columns. Every organizer saved all 41 alerts, and the target of 6 s is missed.

| Trouble | The slowest alert sent once she is back, for each organizer |
| --- | --- |
| None | 7.8, 8.2, 11.5 s; the medians were 3.2 to 3.3 s |
| An outage of 30 s | 6.7, 11.3, 14.1 s |
| Asleep for 30 s | 4.8 s |

One lane takes about 0.8 Mbit/s up and two take 1.3. Her uplink was full, and dropping up to 180 packets a second, for 10 to 30 s at a time. So we suspect that a try of the second lane
lasts too long, where without random loss it ended at once ([thin-links.md](thin-links.md)). The old protocol was not run with this loss, so QUIC may be the cause. Neither was an outage of an hour, which `PAUSE_S` allows.
