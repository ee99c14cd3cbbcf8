# After K12 and N110: a slow proxy kept a restarted phone from its alerts

**Found by** a model testing the phone's fixes.

**How it showed.** Through a proxy that took 6 s for each connection, every `run --once` after a reboot said `CUT OFF` after 15 s, without the alert. Light readers took 11 to 20 s with two dark replicas.

**Cause.** The first run asked a majority for the time one dial after another, and read nothing meanwhile. A light reader gave a proxy up and doubled its patience, so it paid both for a slow proxy and for a dark replica.

**Fix.** Opinions are asked side by side, on connections of their own. Whole reads go on, and only the word on the time waits, and with it `Current` and a new phone's starting point, so each of its steps puts off `CUT OFF`. A light reader gets its partner meanwhile.
A replica is asked for its page only if its head is newer. A light reader no longer gives a dial up: it makes the next too, and keeps the first that gets through.

**Cost.** In the first run after a reboot `Current` takes two dials, 12 s through that proxy for 0.4.0's 6. The alert takes one. Through a slow proxy a light reader's first visit dials every replica.

**Test.** Three in `simulation::proxies`. Every test in `simulation::relays` now runs for the first run after a restart too, at the same bounds, with the opinions' dials counted apart. `SimulatedPhone` starts as just restarted again, and so do a replay's phones.

**Still open: `all-phones-restart`.** That showed what the trusted start had hidden. If all 2,400 phones of the small city begin a first run within 10 s, their handshakes fill the uplinks, and 594 pages in 52,000 are over 10 s late.
Asking for heads alone brought that to 85, and the longest wait from 14.1 to 12.3 s. A tenth of the phones do no harm. Putting the question off would bring K12 back, in which a phone says that it is current and is not.
[Later attempts](all-phones-restart.md) failed too. The tests are in `testbed/city/tests/restarted.rs`. The city's other cases keep phones that have run since their restart.
