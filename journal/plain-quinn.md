# Plain quinn, now that a round is one trip

## The problem

The links had about 3,800 lines of their own over `quinn-proto`: parity, notes beside QUIC, a congestion controller and the I/O. Much of that served a committee's seven trips.
Would plain `quinn`, with the TCP fallback, now do?

| Design | What it is |
| --- | --- |
| Before | Parity and notes, our controller, one task for all of a socket's links |
| **Kept** | The same without parity and notes. An overdue short message is sent again whole |
| Plain | quinn's runtime, a stream for each message, and one of its controllers or ours. It still needs our tickets, numbering and race with TCP, a runtime that can pause, and a socket that drops quinn's answers to strangers. It is in experiments/plain-quinn |

**Plain quinn did not hold.** CUBIC and Reno cannot carry the light pace's entries at 1% loss. BBR can, but loses more turns, and an agent's links then starve other traffic.
With any controller a link takes about 45% more processor time and a third more memory.

All runs had 1,500-byte packets, round trips of 40 to 80 ms and 1% loss each way, on 8 virtual cores of a busy machine, built without link-time optimization.
For want of time **the designs ran side by side, each on its own network, and not alternately.** So they disturbed each other.

## One of a country's relays

`benches/traffic.rs` in the link's crate: 2,120 links, and entries of 1.1 MB to five peers every 4 s. Each cell is the range of three runs. Time is for one link and page.

| | An entry: median; slowest of 30, ms | Offers' p99, ms | The relay: µs; KiB | An agent: µs; KiB | All bytes, MB a page |
| --- | --- | --- | --- | --- | --- |
| Before | 195 to 218; 247 to 270 | 115 to 128 | 185 to 211; 58 | 141 to 161; 56 | 10.1 to 10.2 |
| **Kept** | 213 to 336; 256 to 463 | 105 to 142 | 251 to 283; 57 | 203 to 220; 64 | 9.7 |
| Plain, BBR | 177 to 222; 332 to 505 | 151 to 228 | 375 to 393; 79 | 288 to 306; 82 | 9.7 |
| Plain, our window | 266 to 283; 294 to 430 | 216 to 224 | 376 to 405; 79 | 278 to 304; 82 | 9.7 |
| Plain, CUBIC | 3,248 to 8,285; some never came in two runs | 158 to 216 | 369 to 403; 85 | 285 to 305; 81 | 9.8 to 10.1 |
| Plain, Reno | 6,173 to 8,166; some never came | 150 to 175 | 364 to 390; 85 | 274 to 304; 82 | 9.8 to 10.2 |

An agent's bytes grow by 4% without notes. With 240 agents and no entries a page's time took 473 kB before, and 493 kept or plain, to within 2 in three runs each. That is about 1.9 kB for each of her links, both ways together.

## Real rounds

`lantern replay` with 8 relays, 8 buckets and 300 agents. The light pace had one shard, so entries of 0.9 MB. The whole pace had two, with `--pace 105` for more turns.
A lost turn is an absent column of a page. Each figure is one run's.

| 200 lone alerts in 40 s | Light: turns lost, % | Light: p99 to saved, s | Whole: turns lost, % | Whole: p99 to saved, s |
| --- | --- | --- | --- | --- |
| Before | 0.1, 0.8, 1.1 | 4.8, 5.9 | 0.3, 0.2 | 20.0, 20.1 |
| **Kept** | 0.1, 0.1, 0.2 | 4.8, 5.9 | 0.1, 0.3 | 18.5, 20.5 |
| Plain, BBR | 1.0, 0.9, 1.7 | 5.2, 6.9 | 0.3, 0.6 | 20.5, 18.6 |
| Plain, CUBIC | Not run | | 0.4, 0.6 | 18.8, 20.1 |

The first light run was cut off while its logs were read, so it has no times. A third whole run overlapped the end of a light one, and every design lost rounds: 18, 6, 32 and 28 of about 70, in the table's order, with a p99 of 28, 21, 50 and 41 s.
We take that for an overloaded machine, and did not trace it. Nor do we know why every design loses a turn in several hundred.

One more run at the light pace had the citywide lists, whose surge crowded the machine. It had 12 pages, so its times also depend on when the first came.

| | Turns lost, % | Rounds lost | p99 to saved, s |
| --- | --- | --- | --- |
| Before | 0.4 | 0 | 9.4 |
| **Kept** | 0.6 | 0 | 12.7 |
| Plain, BBR | 6.8 | 0 | 17.5 |
| Plain, CUBIC | 5.9 | 10 of 18 | 64.5 |

## Sharing a bottleneck

`benches/sharing.sh`, one run: what links with a backlog leave to a CUBIC flow on 10 Mbit/s, over three lengths of queue.

| | Beside one link | Beside an agent's 48 |
| --- | --- | --- |
| **Kept** | 47 to 71% | 53 to 80% |
| Plain, BBR | 3 to 97% | 0 to 2% |
| Plain, CUBIC | 47 to 68% | 4 to 8% |

Many plain links moved to TCP there. That may be our build's fault, since quinn does not count acknowledged packets and the race used a stand-in.
quinn's BBR also has [an open report](https://github.com/quinn-rs/quinn/pull/2798) that its window grows without bound on a link that is never full, as ours are.

## What dropping parity and notes costs

A link takes about two fifths more processor time, which we put down to notes: 0.14 of a core for a country's relay against 0.10, and 0.006 for an agent against 0.005. A message that loses a packet takes a round trip more, so 180 KB take about 105 ms where they took under 60.
No more turns are lost. That buys about 600 lines fewer, and no cipher or decoder beside QUIC's. The two were not measured apart.

On thin links (`benches/thin-link.sh` at the light pace, one run of the kept design alone) all 246 alerts were saved. The slowest that was sent after an outage took 8.5 s, and with a shrunken MTU 8.1 s.
With committees those had taken up to 6.2 and 3.9 s, and 4.4 s after an outage of an hour.

## What we had wrong

- **Short messages did not overtake a long one that had begun.** With `send_fairness(false)` quinn finishes a stream whatever the others' priority. The test passed only because parity went first, and held the long message back. It failed once parity was gone, and the setting is now quinn's default.
- We expected one trip to make the controller matter less. It matters more, since entries grew from 25 KB to 1.1 MB.

## The figures of release 0.6.0

| What | Figure | Method |
| --- | --- | --- |
| A relay's 2,120 links at the light pace | 0.15 core and 120 MiB | The `traffic` benchmark, the worst of three runs on an AMD EPYC |
| An agent's 120 | 0.007 core and 8 MiB | The same |
| The slowest entry of 1.1 MB; offers' p99 | 0.46 s; 0.14 s | The same |
| What a backlog leaves a TCP flow on 10 Mbit/s | 47 to 80% | `benches/sharing.sh`, one run |
| IP bytes that a one-packet message adds; its acknowledgement | 70; 58 | The tests in `crates/link/src/session` |
| The slowest alert at the light pace on 1 Mbit/s with 3% loss; after waking; after an outage | 3.3 s; 4.8 s; 8.5 s | `LOSS_PERCENT=3 benches/thin-link.sh`, one run |
| The same on 10 Mbit/s: a new address; half of UDP lost; a shrunken MTU | 3.2 s; 3.2 s; 8.1 s | The same |

```sh
cargo build --release
cargo bench -p lantern-link --bench traffic --no-run     # prints PATH
target/release/lantern-testbed lossy -- PATH             # 40 to 80 ms, 1% loss, 1,500-byte packets
```
