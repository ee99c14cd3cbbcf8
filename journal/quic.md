# Links on QUIC

Parity and notes went with the committee: see [plain-quinn.md](plain-quinn.md).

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

[link-cpu.md](link-cpu.md) has what was done about it.

In IP bytes a one-packet message costs 68 more than its length, as before, and its acknowledgement 57 against 73.

## 1 Mbit/s with 3% loss

`LOSS_PERCENT=3 benches/thin-link.sh`, with two lanes, development builds and a crowded machine. Every organizer in every run saved all 41 alerts. The target is 6 s for
the slowest that she sends once she is back, and each figure below is one organizer's. The third to sixth rows shared a run, and each other row is a run of its own.

| | No trouble | An outage of 30 s | Asleep for 30 s |
| --- | --- | --- | --- |
| Offers of 1.25 Mbit/s | 7.8, 8.2, 11.5 | 6.7, 11.3, 14.1 | 4.8 |
| Offers of 0.9 Mbit/s | 4.6, 4.6 | 4.6, 7.9 | 7.2 |
| Whole windows | 4.5 | 9.1, 13.2, 13.4 | 5.5 |
| Whole windows, and handshakes 150 ms apart | 4.3 | 5.5, 6.5, 10.6 | 7.8 |
| Whole windows, and halving at one late offer in 32 while receipts are late | 4.0 | 3.6, 3.7, 7.0 | 6.4 |
| All three | 3.7 | 3.9, 4.4, 4.7 | 4.1 |
| **All three, at one in 8** | 3.4, 3.4, 3.6 | Eight, from 2.8 to 4.1 | 3.1, 3.1, 3.9, 4.5 |
| The same again | 3.5, 3.9 | 3.6, 3.9, 4.4, 4.4 | 3.2, 4.6 |

We suspected that a try of the second lane lasted too long. A trace of each window showed three other causes.

- **Windows were not whole.** Shards' rounds overlap, and an offer of the round before set the window back. It was then judged up to five more times, on 2 to 13 offers.
  So a try could pass on three offers, and two late ones could halve the lanes of any agent. That halving by chance had hidden the next fault, which is why mending this alone made things worse.
- **A full link did not count as thin.** With headers and repeats, two lanes just fill 1 Mbit/s. A third of her offers were late, but half of the complaints came in the next window and were not counted, so the share stayed under a quarter.
  They count now, and an eighth is enough, but only while receipts are late too. One relay cannot feign that. One in 8 was chosen over one in 32 so that a busy city loses lanes less readily.
- **Handshakes 20 ms apart took the whole link**, just as she came back to it.

A rule that counted QUIC's lost packets never fired. On the full link most links reported none, probably because they had moved to TCP.

**After an outage of 270 s the target is still missed**: four organizers' slowest took 3.6, 5.2, 7.2 and 7.3 s, while builds and tests loaded the machine. [thin-links.md](thin-links.md#coming-back-from-a-long-outage) has the causes.

With six lanes the slowest took 3.3 and 4.4 s on 1 Mbit/s, and 3.0 and **10.0 s** on 2 Mbit/s, with the outage and without. That last was not traced.

Not run: a thin link with delay, and the whole city under the new rule.
