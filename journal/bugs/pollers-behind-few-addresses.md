# Many pollers behind few addresses fell behind when a third of the phones returned

**Found by** a model testing the 10 s on real processes: 8 relays at three quarters of their uplinks, and 2,400 phones of which half poll. Release 0.4.0 had none late in one run of each load.

| Behind two addresses | New alerts that were late | Before [lead-ins for pollers](pulling-phones-late.md) |
| --- | --- | --- |
| All phones | 57, 40 and 122 of about 1,300 pollers' | None, on the same seeds |
| Half of the phones | 281 and 370 of about 2,630, streams too | 500 |

Some phones had not caught up two minutes later. With a tenth polling, or eight addresses, none was late.

**Cause.** A network that pulled much was taken for a client that asks for the newest pages over and over. Its lead-ins got no credit, and the link idled after each. A carrier's pollers pull as much, so those that returned were slow, and the idling put more of them behind.

**Fix.** A network counts as such a client only if most of what it pulls is lead-ins. A carrier's phones that stayed ask for the newest page. A poller's lead-in also waits behind those of feeds that are due, or it makes them late.

The city shows both rows with 12 relays and 2,400 phones at pace 18. These are late pages, on seeds 1 to 3 unless there are fewer figures. The last column is a guard: light readers beside a client that pulls on 150 connections.

| What makes a lead-in heavy | All behind four: pollers | Half behind two: pollers; streams | Light readers |
| --- | --- | --- | --- |
| Before: its network pulls much | 170, 92, 47 | 207, 137, 198; 4, 0, 0 | 0 |
| That, with feeds' lead-ins first (as in all rows below) | 189, 90, 50 | 259, 333, 1,912; 0, 0, 36 | 0 |
| And its connection reads over 1.25 streams | 0 | 0; 28, 0, 95 | 3,299 |
| And it is its connection's third in a row | 17, 1, 0 | 15, 4, 19; 4, 0, 101 | 20, 17, 11 |
| And its fifth | 0 | 0; 52, 0, 175 | 389, 363, 423 |
| And its connection has not had a newest page lately | 148, 83, 37 | 207, 165, 181; 81, 5, 125 | 0 |
| And that for 5 s, counted from its first answer | 0 | 0; 10, 0, 56 | 305, 289, 314 |
| **And most of its network's pulls are lead-ins** | **0** | **0; 28, 0, 82** | **0** |

**Wrong guesses.** The first was that the idling alone did it: without any, 102 and 80 were still late. The second was that a connection gives itself away by its rate. On a full link the greedy client's connections are served more slowly than a phone's.
Any grace for a new connection is also the greedy client's. Counting pulls as phones (134, 82), a separate debt for pulls (178) and more credit gained nothing.

**Cost.** With half of the phones behind two addresses, [some returning streams are late](streams-beside-pollers.md) in place of more pollers.

**On real processes** a model got one run of each build, with the links about 70% full. Before the fix 0 and 3 pollers' new alerts of about 1,620 were late, with all and half of the phones behind two addresses, and after it none.
Streams' went from 0 and 6 to 5 and 5. At about 80% the old build had 315 late, and the new one was not run. So the fix is not confirmed there. By reading, a client that pulls the newest page for half of its bytes escapes the new rule.

**Test.** `many_pollers_behind_four_addresses_*` in the city.
