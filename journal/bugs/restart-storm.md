# After all relays restart, phones' tries can keep them overloaded

Open, as `restart-storm`.

**Found by** the row `machines-restart` on [separate machines](../separate-machines.md). All relays are down for 10 s in a surge, with 6,250 subscribers each.
The target is that phones are current 15 s after a majority is. With 500 phones to a relay it had been met.

| Phones | Where | Result |
| --- | --- | --- |
| As released | 48 relays | One half of the relays, which shares no shard with the other, was calm after about 40 s. The other was not after three minutes, when we stopped |
| With at most three dials at once | The same machines | The same after one minute, with the halves swapped |
| Waiting 4 to 64 s once three replicas have said that they are full | 48 relays, on machines of which some were older | No relay was calm after one minute. Of one process's phones, 93% were current after five |
| As released | 8 relays, and phones with half their cores idle | After two minutes, about 96% were behind |
| Waiting | The same, side by side | The three processes that still waited had about 40% behind, and the rest had finished or given up. A relay's handshakes and refusals were within 6% of those beside it |

None of these runs was judged, so they say nothing about losses.

**Cause.** A phone whose page is late dials up to six replicas, asks four for their newest page, and shares afresh every few seconds. That is what keeps the 10 s when two replicas fail.
In the storm each phone dialled about once a second. A relay made 1,500 handshakes and turned away 5,000 connections each second, and held two or three sharings for each of its phones.
Those packets filled its network, whose one thread was at 90 to 100%, although the uplink had room. Partners' answers then came late, fronts named them as silent, and phones shared afresh again.

A real network card carries far more packets than those tunnels. But a real relay has seven times the phones, so we do not know that it would escape.

**What failed.** Both changes are in experiments/crowded-relays.

- We first blamed the phones' machines, which were full in the first three runs. The storm stayed when they were not.
- Three dials at once changed nothing that we could see. A full relay hangs up quickly, so the limit seldom holds a phone back.
- The wait needs replicas that say they are full. On 8 relays they had room again after half a minute, and were only slow. It can also hold a phone for a minute, so we took it out.

**Not tried.** A relay that takes new sharings only as fast as its partners answer in time, and tells the rest how long to wait. A phone cannot tell slow replicas from dead ones, but a relay can.

**Test.** The phone's simulation counts dials while all six replicas are full. It shows the rate of tries, and not the storm.
