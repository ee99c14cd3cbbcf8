# Links that survive packet loss

Links now run on QUIC: [quic.md](quic.md) says why, and which of the reasons below against it were wrong.

## The problem

Release 0.2.0's links were TLS over the kernel's TCP. On separate machines with CUBIC, 1,500-byte packets, round trips of 40 to 80 ms and 1%
loss, it lost 82% of its rounds. `benches/lossy-slice.sh` shows the same on one machine with an eighth of the city: 169 of 192 rounds lost, and
67,474 of 75,025 notifications pending after a minute. With these links and the committee it loses 0 of 185, and its p99 is 52 s.

At 1% loss CUBIC holds about 12 packets in flight, so a batch of 1.2 MB takes seconds. The committee's round is smaller, but it is a chain of
trips. Each waits for twelve messages, about 100 packets, so most trips lose one, and with retransmission alone each loss costs a round trip.

## What was compared

`crates/link/benches/traffic` plays the round's traffic, and `experiments/link-transports` runs it over the rivals. Each row is one run of 1,200
chains with 100 agents, on 8 virtual cores of an AMD EPYC under `lantern-testbed lossy`. Rows ran on five machines, whose speeds differ, so cores
are good to about a third. A chain is ten one-way trips, the slowest of several paths each time, so about 0.35 s is the floor.

| Transport | Chain p50, p99, p99.9 (ms) | Offer p99, p99.9 | Agents' cores | A relay's | All bytes, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| TCP, CUBIC | 2,178; 5,541; 6,204 | 150; 416 | 0.42 | 0.017 | 624 |
| TCP, BBR | 896; 2,740; 3,819 | 150; 420 | 0.47 | 0.020 | 630 |
| quinn, CUBIC | 1,183; 3,627; 5,773 | 135; 234 | 1.55 | 0.058 | 628 |
| quinn, BBR | 673; 1,150; 2,216 | 133; 231 | 1.57 | 0.052 | 626 |
| quinn, a fixed window of 1 MiB | 612; 893; 1,206 | 132; 228 | 1.34 | 0.044 | 626 |
| The same, with acknowledgements within 1 ms | 609; 916; 1,093 | 123; 206 | 1.35 | 0.045 | 627 |
| The same, with short messages sent twice | 488; 654; 734 | 121; 203 | 0.99 | 0.039 | 828 |
| Our datagrams, without parity | 633; 866; 937 | 100; 148 | 0.81 | 0.028 | 635 |
| **Our datagrams, with parity** | **378; 461; 512** | 100; 151 | 0.75 | 0.028 | 698 |

With all 300 agents on loopback, the agents took 1.17 cores with our datagrams, 1.12 with TCP and 3.39 with quinn, which fell behind there (offers
at p99 3.7 s). On a busier machine of 32 cores quinn kept up, with 4.2 cores against our 1.9. A relay took 0.023, 0.024 and 0.088.

Each step by itself, at p99:

- A window that loss does not shrink is most of it: 3.6 s to 0.89 s within quinn. A fixed window is no product, but it bounds what any controller
  for quinn could give.
- Prompt acknowledgements gained nothing on the chain, and 10 to 20 ms on offers. We had expected more.
- Sending twice gained 0.26 s for 32% more bytes. Parity gained 0.41 s for 10% more, and leaves the chain near its floor.

## Why not quinn

We would rather have kept a library's transport. The protocol here was written first, on the arithmetic above, and quinn was measured afterwards
to see whether it could replace it. It could not:

- Parity needs to know the packets' boundaries. Over QUIC that means unreliable datagrams, with our own acknowledgements and retransmission on
  top of QUIC's, so nearly all of `session/` would still be needed.
- It took two to three times the processor, and 300 agents have a budget of about two cores for links.
- A crashed peer sends no reset over UDP, and Raft uses that reset to elect at once. A TCP connection beside QUIC would be needed for that, and for
  proxies. Given that connection, TLS on it already yields keys, and QUIC's handshake has nothing left to do.

So the libraries are rustls for the handshake, aws-lc for the cipher, `reed-solomon-simd` for parity and `quinn-udp` for batched socket calls.

## The controller

It was tuned in the session's simulation, with one sender that always has more, for 60 s. The columns are the share of the link that carried
messages, and the share of packets that overflowed its queue.

| Shrink to; growth for each byte while queued | 10 Mbit/s, 1% loss, 50 ms queue | 1 Mbit/s, 3% loss, 200 ms queue |
| --- | --- | --- |
| 0.6; 1/8 (the first guess) | 0.94, 10.2% | |
| 0.6; 1/16 | 0.95, 9.3% | 0.84, 6.8% |
| 0.6; 1/32 | 0.95, 8.9% | 0.87, 6.1% |
| 0.5; 1/16 | 0.89, 6.3% | 0.77, 6.2% |
| 0.5; 1/32 | | 0.72, 5.8% |
| **0.7; 1/32** | 0.95, 5.0% | 0.89, 7.8% |

It is deliberately less polite than CUBIC: it takes up to about 10% loss at a full queue for normal. The load is fixed by the directory, so it cannot
grow to take a link over, except while a replica catches up. Delay alone never shrinks a window below its first size, because the queue on a
relay's uplink is mostly pages.

Two things were wrong at first. The sender asked for an acknowledgement on every 32nd packet, so a queue that held fewer dropped every such
request; now the receiver counts. And a second of silence moved a link to TCP, which a slow link with 3% loss can reach by chance; now five
probes must go unanswered too.

## The real round, on separate machines

Each of 48 relays had a virtual machine with one core (AMD EPYC), in three sites 40 to 80 ms apart, with 1% loss each way on every path, CUBIC and
1,500-byte packets. The 300 agents ran on three more, and 2,000 live phones on another, so the relays' uplinks were nearly idle. Each row is one
run of the citywide alert with 200 probes, without audience keys. Every notification was saved and shown once. Packets crossed tunnels, whose
work in the kernel is partly charged to the sender's cores.

| Records | Network | p99 | Lone alert, p50 and p99 | Rounds lost | A relay's cores, Mbit/s | Agents' cores |
| --- | --- | --- | --- | --- | --- | --- |
| Long, 13 × 402 | Lossy | 64.6 s | 1.64, 2.66 s | 0 of 2,399 | 0.144, 15.5 | 6.1 |
| Long | Lossy; five relays cut off and without power from 32 to 67 s | 65.2 s | 1.68, 4.22 s | 15 of 2,399 | | 6.8 |
| Short, 20 × 224 | Lossy | 51.2 s | 1.64, 2.73 s | 0 of 2,159 | 0.170, 21.9 | 6.5 |
| Short | No added delay or loss | 50.8 s | 1.13, 2.15 s | 0 of 1,679 | 0.153, 19.8 | 6.5 |

A seat's part took 0.43 s from the offer time on the lossy network, and 0.10 s without it. Parity and repeats were a tenth of a relay's bytes. In a
profile of the agents in silence, a quarter of the time went to checking receipts and 29% to the kernel, and nothing else had more than 2%.
Delaying their acknowledgements might save a tenth, and was not tried.

### With 100,000 live phones

The same network, with two cores for each relay and the phones on 25 more machines, whose paths were lossy too. A relay served about 2,100 phones,
a twentieth of its share. `lantern check --replay` held both records to promises 1 to 5; it cannot judge the sixth.

| Load | Shown, p50 and p99 | Saved, p99 | Lone alert, p99 and most | Longest from saved to shown | Rounds lost |
| --- | --- | --- | --- | --- | --- |
| Lists, no audience keys; relays 2, 13, 24, 31 and 46 cut off and without power from 20 to 57 s | 26.9, 55.0 s | 54.9 s | 2.83, 5.54 s | 7.8 s | 18 of 2,160 |
| Standing groups, after 256 s of delivering keys; healthy | 10.1, 26.1 s | 53.8 s | 2.65, 2.80 s | 0.7 s | 0 of 1,920 |

In the second, a relay used 0.22 cores with its serving, and sent 19.6 Mbit/s to the mesh. The agents used 6.6 and 7.1 cores.

### One relay on 10 Mbit/s

Such a relay cannot be a helper, whatever the transport: it would need half as much again. So the question is how soon leaders spare it. These runs
had only probes, for 70 s.

| | Rounds lost | Lone alerts of other organizers, the slowest two of 190 |
| --- | --- | --- |
| Slowness from all of its rounds | 28 of 1,680 | 3.9, 4.8 s |
| From its rounds as a helper, and with leaders passing over failed helpers | 0 of 1,679, and 2 before the clock started | 2.8, 3.3 s |
| The same, with short records | 4 of 1,680, when it was tried again | 3.1, 3.1 s |
| The same, with one copy of each receipt | 4 of 1,680 | 2.9, 2.9 s |

At first it led its own shard in good time, which cleared its record, and it was given three committees at once every five rounds or so. The two
changes in the second row were made together, so their gains were not measured apart. In the simulation, the first alone takes such a relay from 6
seats in 12 rounds to none.

### An organizer on a thin link

She was capped each way, with 3% loss on what she sent, and sent 41 lone alerts in a minute. Her lanes were more than the four that release 0.2.0 was
tried with.

| Records, her lanes | Link | Saved | Waits |
| --- | --- | --- | --- |
| Long, 8 | 2 Mbit/s | 41 | 0.6 to 3.3 s, but for ten that took up to 17 s after a try of one more lane |
| Long, 8 | 1 Mbit/s | 37 | Half over 10 s. One lane takes 1.1 Mbit/s |
| Short, 16 | 1 Mbit/s | 1 | She made a fifth of her offers |
| The same, with one copy of each receipt | 1 Mbit/s | 5 | She made a seventh of her offers |

A try ran for four rounds while offers queued, and the backlog then read as a thin link. It now ends at the first signs, which was not measured
again at 2 Mbit/s. For the third row we blamed her downlink, by arithmetic: two copies of a 2 KB receipt for each shard are 0.8 Mbit/s before
headers, and fewer lanes do nothing for that. So an agent now takes receipts from one replica, and only their numbers from two more. It is two, and
not one, because a leader's credit comes back only when two replicas have a receipt, and with two sources either had a veto.

That took about 2 Mbit/s off each relay, and **did not cure her**. She came down to one lane, which is about 0.8 Mbit/s, and still offered in little
more than one round in ten. That is the rate at which an agent offers to a leader that has no credit, so we suspect that her receipts stay too far
behind to restore it. A second suspect, from reading only: when receipts come over a tenth of a round after their numbers, she changes source and asks for them again, which on a full
downlink makes them later still. The second was right: see [thin-links.md](thin-links.md).

## Shown, and still pending

The run on separate machines ended with 112 notifications that phones had shown and agents still called pending. Its records are gone, but the
slice has the same symptom, with two causes.

1. **A late receipt was thrown away.** An agent gave an express column up when it had no receipt after 1.6 s, and forgot its hash. On a lossy
   network receipts often took longer, so the column was published and shown, and its receipt matched nothing. It stayed pending until another
   copy got through, with most rounds lost. Bulk notifications that had shared the column went to the back of the queue. The slice had 14 of
   these, shown 6 to 46 s before its end: 7 probes, and 7 from organizers that had sent a probe into the same bucket. With the giving up
   switched off, a second run had none.
2. **The end of a run.** Agents stop first, and phones read on. That second run had 434, all from rounds that were still under way when the agents
   stopped, and were published 3.6 s later. That is the measurement and no fault.

The table of columns now keeps every offered copy's hash until a receipt has passed its round.
