# The citywide alert with every recipient a live phone

## What we ran

48 relays and 601,000 live phones, each relay on a virtual machine of its own, in three sites 40 to 80 ms apart with 1% loss each way and CUBIC. `benches/machine.sh` is each machine's part.
A process may open 20,000 files, so a relay had 12,500 phones and not 41,667, and its uplink was shaped to match: 24 kbit/s for each and 30 Mbit/s for the mesh, which is 331. The phones ran on 60 machines
and the agents on six. One run played up to three surges in turn, since starting 600,000 phones takes longer than a surge. [docs/performance.md](../docs/performance.md) has the figures of the last run of each kind.

## The first run collapsed

With 1,500-byte packets, rounds began to fail as the last phones connected, and never recovered. No alert had been sent yet.

The machines' network is a tunnel with one thread on each machine, and it saturated at about 95,000 packets a second. That was the test's fault. What followed was ours:

1. Committees crawled, so relays voted to skip rounds, down to one in eight.
2. Pages were then over 4 s overdue in every shard, so every phone dialled three replicas and polled their heads. That is twice the packets of a healthy phone.
3. Relays reached their limit on connections and refused, and phones dialled again: 2,500 times a second at each relay.
4. So the tunnel stayed full, though the uplinks were nine tenths idle.

The design's rule was "at 4 s without a page, whatever the ticks say, dial a majority". It makes a stall add load, and relays that are short of processor time would enter the same loop. A tick now carries a majority's
signed word that there is no newer page ([city-simulation.md](city-simulation.md)), so a stall with live replicas makes no phone dial. A smaller run had already shown that the throttle took a minute to return to the full pace, which cost a p99 of 68 s.

The tunnel still could not carry 331 Mbit/s in small packets to 150 peers, so **the large runs have 9,000-byte packets**. A page is then one packet and not four, and meets a quarter of the loss. Links' datagrams are small either way.
The smaller runs have 1,500.

## Each run

| Build | Relays; phones; packets | Load and fault | p99 | Longest from saved to shown, online | Notes |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 12; 48,000; 1,500 | One silent | 55.0 s | 6.5 s | |
| Feeds, format 2 | The same | The same | 55.6 s | 4.9 s | No round skipped |
| 0.3.0 | The same | A third return, one silent | 99.0 s | 80 s | |
| Feeds, format 2 | The same | The same | 62.5 s | 3.7 s for those who stayed | 28% of the returners' later alerts were late. Phones gave up on backlog after 4 s, and made 35,000 needless dials |
| Format 3, QUIC | 48; 601,000; 9,000 | Healthy | 48.2 s | 5.1 s | The phones' first backlog filled the links for 40 s of it |
| | | Five silent | 51.4 s | 8.0 s | 63 alerts took over 5 s. They came while one relay's host took back half of its processor time |
| | | A third return, one silent | 47.4 s | 3.9 s for those who stayed | 3,426 of the returners' 90,640 later alerts were late, 3.8%: begun alerts now go first. Backlog took 100 to 108 s on three relays, against a floor of about 105 |
| The same | 48; 192,000; 1,500 | Healthy; then five silent | 54.8 s; 59.6 s | 2.2 s; 3.7 s | The agents' machines were 65 to 90% busy, receipts were late, and agents halved their lanes. **12 saved alerts were never shown** |
| The same | 24; 48,000; 1,500 | Healthy | A third pending after 80 s | 0.6 s | 150 agents on each 4-core machine, 85% busy. With 75 on each, and the lane rule mended, it took 45.4 s |
| With bundles mended | 48; 590,984; 9,000 | Healthy; five silent; a third return | 48.8 s; 52.6 s; 52.1 s | 1.0 s; 4.4 s; 4.8 s | The lender took back one of the 60 machines of phones, so we merged the other 59 with a scratch build that allows a missing part. 4,947 of the returners' 94,123 later alerts were late |
| Before and after that mend | Starved agents, on purpose | Lists | | | 24 of 200,099 lost before, and none after. Two more runs after it reached their time limit and gave no verdict |
| With bundles mended | 12; 48,000; 1,500 | Whole, light and dozing readers mixed | No verdict | | 100 phones on one machine were still behind when the relays stopped |
| Copies that cost nothing, notes and lead-ins | 48; 601,000; 9,000 | Healthy | Stopped after 45 s | | We gave relays and phones 2 cores each, which was too few: they were 95% busy, with over a fifth of the time taken back by the host. Relays voted for half the pace and went on publishing. One that we followed lost 12 rounds while the phones connected, and 12 more in the next two minutes |
| The same | 48; 240,000; 9,000 | Healthy; five silent; a third return | 45.7 s; 47.1 s; 46.9 s | 1.0 s; 4.0 s; 4.7 s | The same machines, 59% busy. All 1,800,900 were saved and shown once, and 46 of 7,320 rounds left no page. No relay voted for a lower pace while the five were silent. 170 of the returners' 36,125 later alerts were late |

## On one machine we got slower with loss

With no loss, three alternating runs took 44.5 to 44.9 s against 50.9, for 1.66 times the processor time.

The whole city with `--lossy` on one 32-core machine, alternating with 0.3.0, just before bundles were mended:

| | p99, s | Rounds lost | Saved alerts never shown |
| --- | --- | --- | --- |
| 0.3.0 | 52.2, 51.8, 52.3 | None | None |
| Ours | 110.1, 101.0, 102.6 | 21 to 24% | 60, 48, 72 |

We took 2.2 times the processor time. On a slice, QUIC alone had cost the agents 17% and a relay 29% ([quic.md](quic.md)), and we had not run the whole city on one machine since. We averaged 24 of the 32 cores against 19, and the simulated network delivered 36% of packets over 10 ms late against 5 to 8%. We infer that the machine fills, so that offers are late and rounds are lost, but did not prove it.
Nor did we find how much of the rest is the links and how much the larger committee's work. [relay-cpu.md](relay-cpu.md) has what the profile then showed.

With bundles mended we played that load twice more, on another 32-core machine, and **neither run gave a verdict**. The first shared the machine with the tests, and we stopped it at 400 s. The second took 370 s to play,
logged about 3,000 lost rounds, and reached our limit of 480 s while it read the replicas' logs. The earlier runs took 213 to 248 s in all. We cannot say whether the machine was slower, or whether the mend sends many bundles again when rounds are lost.

### What mended it

There were three causes, and only one was the processor time that we had blamed. [lost-rounds.md](lost-rounds.md) has the first: a late receipt made agents send columns again. [relay-cpu.md](relay-cpu.md) has the second: the simulated network's own threads starved first.
[link-cpu.md](link-cpu.md) has the cost of each packet. The same load, alternating with 0.3.0, and every answer right in every run that ended:

| | p99, s | A lone alert's p99, s | Rounds with no page | Seconds that the host took back |
| --- | --- | --- | --- | --- |
| 0.3.0 | Stopped at 420 s; 66.1; 52.1 | ; 4.8; 2.9 | ; 40 of 1,823; 0 | 4,903; 208; 17 |
| Ours, with the first and third mended | 71.8; 45.8; 45.6 | 13.0; 4.1; 3.0 | 511 of 2,256; 9 of 1,536; 5 of 1,535 | 631; 7; 10 |
| 0.3.0, on another seed | 55.2; 52.6; 51.6 | 3.0; 3.4; 2.7 | 1,492 of 3,168; 0; 0 | 1,255; 97; 14 |
| Ours, with all three, and pages that wait for an earlier committee | 45.3; 46.5; 45.0 | 2.7; 4.2; 3.0 | 0; 0; 0 | 243; 563; 142 |

## A loss that only overload showed

Those 12 were one bundle. Every simulation and `lantern check` had passed, because none made an agent's receipts late while it sent a long list: no fault of the check touched an agent. [bundles.md](bundles.md) has the cause and the fix.
The check now cuts, pauses and deafens agents. We had taken the run for spoilt, since its agents were starved, and nearly threw it away unread.

## What we had wrong

- We thought that a failed run on lent machines says only that the machines are too small. Both times it also showed a fault of ours.
- We expected the hottest survivor to be the limit with five silent. It filled 94% of its room, as calculated. What five deaths cost is the one round that each of their committees loses.
- We expected the mesh to take 23 Mbit/s. With QUIC, pieces of offers and followers it takes 29, which is nearly all of its allowance.
