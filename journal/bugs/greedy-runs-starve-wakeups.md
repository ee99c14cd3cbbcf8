# Open: one address's encrypted fetches can hold up everybody's

**Found by** a model that tested the relays.

**How it shows.** One address asks a question of 16 slots on 16 connections, and fetches the same 64 old pages again and again. On relays with 20 Mbit/s, phones that had missed over four pages had no alert after 40 s. Connected phones still got new pages.

**Cause.** `Front::begin_fetches` limits light scans to half a second of the uplink, and encrypted ones only by memory. Fetches of the same pages also ride along outside a network's limit.
All their answers wait in the pacer's one queue for backlog, with other phones' recent pages behind them.

**Untried cure.** Size the window of encrypted scans by the uplink. Let networks take turns in the pacer, and send recent fetches before scans.

**Test.** `one_network_cannot_queue_more_answers_than_the_uplink_carries_in_10_s`, which is expected to fail. One round of such fetches queues 23 s of an uplink of 2 Mbit/s. The test has no pacer, so only the first cure would show in it.
