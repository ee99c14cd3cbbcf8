# What a returning crowd costs

**Problem.** A returning light reader took a relay 1.7 ms, and her page 66 µs. A simulated phone took 1.8 ms to return, and 168 MiB a thousand.
With 18,000 phones on one core of relays, half of the alerts were late after [a restart](bugs/restart-storm.md). The targets were a third of a return, two thirds of a page, and 1.5 connections for each phone.

**Outcome.** The test bed is much cheaper, and six relays with 16,000 phones each no longer collapse. **The relay's two targets are missed by far, and the restart by 4 s.**

## The profile and the roofline

These are 0.7.0's microseconds for one return, by thread. Six relays had two cores of a busy Xeon with AVX-512, and 6,000 phones were away for 14 s.

| Thread | Took | Of which | Cannot be less than about |
| --- | --- | --- | --- |
| `serve` | 400 | 125 for X25519, ML-KEM and the signature; 55 in the kernel | 200 |
| `partners` | 380 | About 30 frames, each read, timed and locked alone; 130 in the kernel | 50 |
| `unseal` | 350 | 220 for four key agreements | 50 |
| `front` | 265 | Five writes and their wake-ups | 100 |
| `recent`, `sums` | 245 | Jobs of one phone each, with 35 for wiping stacks | 60 |
| `door`, `pacer` | 120 | Wake-ups | 30 |

The last column is an estimate, and adds up to 490. So a third needs every stage at its floor. Apart from the key agreements the profile is flat: no function has over 30 µs.

## What we changed at the relay

| Change | Its own gain |
| --- | --- |
| X25519 in eight lanes of AVX-512 IFMA | Eight agreements take 48 µs at best, and took about 55 each on the busy machine. Other processors gain nothing |
| The door and the links look at their sockets at most every 10 ms; seals go on together every 200 ms; a link's frames are handled under one lock; a phone's socket stays with one poller | Measured only together, and with 100 ms: `partners` went from 380 to about 200, `front` from 265 to 175, and `serve` from 400 to 300 |
| Hash maps for a partner's shares and readings | None that we could see. The misses of the cache stay |

A page waits up to 10 ms longer on each link, and a sharing up to 200 ms. Nothing waits after a quiet spell.

## What we changed in the phone and the test bed

Shares are of a profile of 4,000 phones, through an outage of 9 s and then the return. We did not time the changes one by one.

| Change | What it had taken |
| --- | --- |
| A dial makes its TLS keys only once the connection is taken | A quarter of the outage |
| One plan for each step, and none for a second sharing that cannot be needed | Planning took a fifth of the outage, and a tenth of the return |
| The process remembers which sealing keys' signatures have passed | A tenth of the return |
| No P-384 key share, which rustls made for every dial | About 50 µs a dial, in the functions that we could name |
| Simulated phones hold one copy of each column that they look back at, and a few processes share each bucket | About 1,000 bytes for each of 129 pages. It is now 8, and her part of the copy |
| Simulated phones poll their sockets | A relay on the same machine paid about 40 µs for each return in waking them |
| A phone with no connection gives a queue 3.2 s, not 1.5 | With the rest, 1.23 connections in place of 2.22 |

## Results

All are single runs on 32 virtual cores of an EPYC without AVX-512, which relays, agents and phones shared. A process could open 20,000 files. Nothing was missing, doubled or wrong in a run that ended.

`PHONES=24000 benches/crowd.py LANTERN crowd-all` takes all phones away for 16 s. The two versions ran side by side on 16 cores each, each with its own phones.

| | 0.7.0 | Now | Ratio | Target |
| --- | --- | --- | --- | --- |
| A return with its four missed pages, on the relays | 1.41 ms | 1.18 ms | 0.84 | 0.33 |
| A page, on the relays | 92 µs | 75 µs | 0.82 | 0.67 |
| Connections for each phone | 2.22 | 1.23 | | 1.5 |
| The last phone's backlog | 7.3 s | 5.2 s | | |
| A simulated phone's return | 2.62 ms | 1.47 ms | 0.56 | |
| Its page | 90 µs | 56 µs | 0.62 | |
| Its memory after about 20 pages, with its part of the process | 83 KiB | 69 KiB | | |

We did not measure memory with a full look-back. The polling is in the test bed, so some of the relays' gain is not the product's.

| 96,000 phones on six relays | With the relay's changes only | With all |
| --- | --- | --- |
| `crowd-restart`: all are current after | 23.0 s | **18.7 s**, with a median of 9.3. The target is 15 |
| Late, of 75,050 | 14,395 | **6,937** |
| Connections for each phone | 3.64 | 2.90 |
| `crowd-minute`: the backlogs of 30,575 phones | | 6.8 s, with 1.62 connections each |
| From saved to shown, for those who stayed | | At most 6.3 s, and nothing late |

In the restart the simulated phones took about 20 cores and the relays 8, so the machine was full, and the figure is as much the test bed's as the relays'. Each relay could also hold only 17,500 connections.
The same row with `--reads encrypted` filled all 32 cores. Its phones were not ready after a minute, and we stopped it after 200 s with no result.

With 18,000 phones on one core of relays, one run alone had 294 of 24,056 late, the worst by 17 s. That was with the relay's changes only. Three runs at once, with all changes, had 1,416 to 2,217 late, the worst by 28 s.

## What failed, and wrong guesses

- **We expected gathering to halve a return.** It cannot where six relays share a core: each then gets about ten phones in a beat, over 16 buckets and five links.
- **The first ladder took 165 µs for eight.** The compiler turned the shifts that multiply by 19 into emulated products, and the second set of accumulators spilled. It made a phone's return slower, so fewer than three agreements still go one by one.
- **mimalloc,** preloaded in the relays, changed nothing that we could see, and took 13 MiB more.
- **TLS tickets were not built.** A resumed handshake keeps its key exchange, so it saves only the signature's 20 µs, and a ticket links visits.
- **One queue was not built.** Two hung replicas look like two queues, so the 10 s need a third dial by 6.4 s. Only signed waits from three replicas, sent before the handshake, could let her stay in one. A further place costs a relay about 30 µs.

## Next

Not tried: a ladder in four lanes for AVX2, where unsealing is still a quarter of a return; longer beats while the door has a queue; the first keys with the 101; all of a sharing's seals in one batch on the phone.
