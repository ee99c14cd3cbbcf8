# One address's encrypted fetches could hold up everybody's

**Found by** a model that tested the relays.

**How it showed.** One address asked a question of 16 slots on 16 connections, and fetched the same 64 old pages again and again. On relays with 20 Mbit/s, phones that had missed over four pages had no alert after 40 s. Connected phones still got new pages.

**Cause.** All fetched answers waited in the pacer's one queue, with other phones' recent pages behind them. While 2 MiB waited there, the threads that answer fetches also stopped, for everybody.

**Fix.** [Networks take turns in that queue, by bytes.](../a-door-that-keeps-up.md#the-uplink) A network counts for only a sixteenth of what stops the threads.
On real relays beside that address, a phone that opens has her alert in under a second.

**Cost.** One network's answers can now fill their part of a front's memory, which is about 500 MB, before its fetches are refused.

**Test.** `one_networks_fetches_hold_up_neither_anothers_nor_the_work_on_them`. It replaces an expected failure that had no pacer, and so could pass only if the front limited how much a network may queue.

**A trap.** The tester's script sends random bytes as a question. Since fronts offer partners the hash first, they must write such a question out again, which fails, so the script passed without fetching anything.
We reran it with a question that a phone could have made.
