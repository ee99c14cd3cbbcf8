# Open: what a wake-up costs and shows

**Found by** the models that [built](../wake-ups.md) and [tried](../trying-wake-ups-and-monitoring.md) wake-ups.

| How it shows | Cause | The cure, which is untried |
| --- | --- | --- |
| A wake-up takes about 200 kB even with no new pages, so a day took 285 to 577 MB at the light pace | Probably that a browser stores none of the 128 pages before its cursor, and fetches them at each start | Store them, as a native phone does |
| Whoever can push to her can time a wake-up's decrypting and ringing, if that takes over 5 s. This was never measured | The next push is taken at a multiple of 5 s after hanging up | End each turn a fixed time after its push, and leave unfinished work to the next |
| A sleeping phone puts visits off, so a prompt one can show a relay that she picked it up | The phone's system chooses when the worker runs | None is known |
| The host and a relay together can tie her push endpoint to her bucket and address | The host chooses when she reads | A long random wait before reading would blur that, but a browser ends the worker within a minute |

**Tests.** None yet.
