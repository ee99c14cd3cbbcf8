# Phones were late if nearly all shared five addresses or fewer

**Found by** a model that tried its own fix for shared addresses on other crowds.

**How it showed.** Behind four addresses, with one relay of 12 silent, a third's return made 4,658 pages late in 26 s, and the links stayed a third idle. Dozing phones were late beside a silent relay.

**Causes.** There were five, and all came from taking an address for one client.

1. A relay hurries whole backlogs only while few phones return, and it counted only those that had credit. A large network's credit ends at a thirty-second of the link, so its crowd looked like a few phones. Their backlogs took 0.3 s of the link for each network, which the lead-ins needed. Feeds fell silent for 3 s, phones dialled second relays, and the networks then counted as greedy.
2. That credit was too small for a carrier's dozing phones.
3. A relay's fill left large networks out, so nobody was asked to move.
4. For the same reason the pace never fell when relays were lost.
5. Their waits were left out too, so it never fell for a lack of processor time.

**Fix,** in the same order.

1. A network that asks for twice its credit is a crowd, and gets only its lead-ins.
2. Credit grows with what the link carries for the network. Tried alone, this had made the first cause worse.
3. A load says how much is left out. What is over the other relays' on that count moves only large networks' phones, so no client can drive others off a relay.
4. While over 13% of the uplinks are down, networks count in full, unless they ask for a quarter more than all the uplinks could carry. A network is not greedy in the 8 s that it takes to learn of the loss, if half of what it asks would fit.
5. Their waits count while the link has room.

| Late pages, of 2,400 phones behind 1; 4 addresses | Without | With |
| --- | --- | --- |
| A third return beside a silent relay, with moves: rules 1 and 2 | 0; 4,018 | 0; 0 |
| A third of the relays are dark: rule 4 | 73,729; 73,644 | 0; 0 |
| The same: its 8 s | 125; 194 | 0; 0 |
| Three quarters of the processor time: rule 5 | Not run; 56,292 | 0; 0 |

**Wrong guesses.** The greedy class looked like the cause, and was the consequence. Sparing networks within their fair share left 440 late, and queueing each as all its phones 537. Without the quarter's margin in rule 4, phones that held two feeds ended the rule when it was needed, and 39,579 were late.

**Cost.** A relay cannot tell a carrier from one client. So during such an outage, a client that stays within that margin can lower the pace, as a carrier must. Pages that are saved stay in time. A pong has one more field at its end, which older relays ignore.

**Not mended.** If carriers alone overfill the links with every relay up, [the pace does not fall](few-addresses-overfill.md). That federation needs a lower pace or more uplink.

**Tests.** `phones_that_return_are_never_late_behind_four_addresses`, and `testbed/city/tests/addresses.rs`. All figures are from that simulation.
