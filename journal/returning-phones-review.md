# A review of returning phones, greedy clients and light reads

A model that wrote none of it read the changes since 626b497, and then ran them on seeds and shapes that nobody had tuned to. [weakened-tests.md](weakened-tests.md) has its verdicts on changed tests.
No run lost an alert, showed one twice or raised an alarm.

## The runs

One run each on a quiet 8-core machine, often two at a time, with `--buckets 8 --peak 18750 --lossy --full-uplinks --cold` and 18,750 notifications to 62,500 members. *Online* is from saved to shown, for phones that were online from the save on.

| Case | Relays; phones; organizers; `--mesh-mbit` | p99 | Online: late; the longest | Rounds with no page |
| --- | --- | --- | --- | --- |
| A third return 31 s into the surge after 70 s, and one relay is silent | 9; 5,400; 300; 5 | 63.9 s, and 68.3 for live phones | 0 of 4,011; 4.1 s | 7 of 471 |
| A third return 16 s into it after 345 s, which is more than followers keep | 7; 2,100; 60; 4 | 30.1 s | 0 of 1,744; 4.6 s | 0 of 1,385 |
| A third return 8 s into it after 45 s, one relay is silent, and rosters are equal | 10; 5,000; 300; 6 | 60.4 s | 0 of 4,885; 5.4 s | 6 of 488 |
| All relays share one core, which they nearly fill, and one is silent | 10; 3,000; 300; 6 | 49.9 s | 0 of 3,064; 2.8 s | 6 of 304 |

With 150 agents, the phones and the network on that one core too, the agents were not ready when the clock started. Rounds went on, but only 8 notifications were saved before the replay gave up after 110 s. An agent's real work runs
below its other threads, which may be why.

Two more ran on 6 cores of a machine whose load was 70 to 130 on 32. They lost 43% and 56% of their rounds, took four minutes, and saved everything. Phones were late in both, but the network itself was starved too.

With 7 relays at about 37% fill, `fed status` said that the uplinks could lose 4 more. It said 3 and then 2 as relays were paused, and gave the shards' margins rightly.

## Light readers were starved by the replay

The greedy client dialled from 127.0.0.1, and so do relays when they pass light readers' fetches to a partner. A partner took those links for part of the client. With 600 light readers, `--greedy 300` and `--mesh-mbit 2`, 467 were late.
With the client on an address of its own, none was.

Our first trial proved nothing, as its control showed. It kept the default `--mesh-mbit 30`, of which a slice's mesh uses a tenth, so the link was never full and the client never greedy. The replays in [returning-phones.md](returning-phones.md) do not say what they gave it.

A relay's link is still one network to its partner. We did not try whether a client can make that link greedy by fetching through it.

## Not solved: dozing phones beside a greedy client

With mixed readers, 3,000 phones, 8 relays, `--greedy 300` and `--mesh-mbit 3`, 17 of the dozing phones' 291 alerts took over their sleep and 10 s, and the slowest 107 s. No round was lost. Streams and polls took at most 1.2 s, and the
only late light reader had ten alerts. Without the client, no dozing phone waited over 60.4 s. With two minutes before the sends, in which relays could measure the steady backlog, 12 were still late and the slowest took 103 s.
So the room that is kept for them holds in the simulation, and not on real processes. We did not find why.

## Not solved: a client that redials

Each new feed gets up to five new pages and a lead-in in the first class, but demand counts it as one stream. We drove the dispatcher of a link for 300 phones, with no packets or handshakes. A third of the phones came back, and one network redialled.

| The client | Those who stayed: longest wait | Pages to those who returned, in 40 s | The link's use with nobody returning | Taken for greedy |
| --- | --- | --- | --- | --- |
| None | 1.5 s | 701 | 81% | |
| 10 feeds, each twice a second | 1.9 s | 380 | 98% | No |
| 30 feeds, each once a second | 1.9 s | 386 | 98% | No |
| 100 feeds, each once a second | 1.8 s | 655 | 92% | Yes |

So it can claim hurried pages for ever, but starves nobody's new pages: a lead-in goes a fixed 4 s before its network's turn, and that turn keeps receding. It does take the spare room, and it avoids the idle time that keeps a full link from
losing rounds. The cure is to count a feed's first pages as that network's pulls, for greed and idle time but not for the fill. That would also slow a carrier's phones as they return, so it needs measuring.

## What reading found

- Repeats of a text or of records use tries that the timetable already has, and each is rationed, so we saw no way for a relay to make an agent offer more, and no livelock.
- Lead-ins, the hurried dial and a dozing phone's further fetches depend on the clock, failures and page numbers, and not on what is wanted.
- A recipient who finds a second head learns that the list took over six columns in her bucket. The headers that she can open already tell her about that much.

We did not read the light benchmark, most of the city's simulation, or the later changes to lost rounds and outages in `sending`.
