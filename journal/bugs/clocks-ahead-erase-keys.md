# Clocks that were ahead together erase keys that a repair needs again (fixed)

Closed by [eras](../key-eras.md), which replace the fix below and its tests.

**Found by** a model checking its record of requests against the promises.

**How it showed.** The relays' clocks and a phone's pass midnight early, and are then put right, and the shard is repaired. Until the false day comes, alerts count as saved and that phone never shows them. Nothing warns.
If it was the organizer's clock, and two midnights early, that is so for all her members. Each form showed in 2 of 2 runs. Ten minutes ahead, with no midnight, nothing was lost.

**Cause.** Each side erases a day's key once its own clock and a certified page have left that day. A repair voids the page, but the key is gone. That side then uses the earliest key that it has, and the other the true day's.

**Fix.** False time begins with a jump between pages. `LogTime` takes each jump off the log's time until pages have run on for 24 hours after it, and phone and agent erase by what is left.
It needs only page numbers and times, so it serves light readers, pruned logs and the agent's receipts alike. Both store it, so a restart into false time is seen too.
The first script then passed in all three forms, 1 run of each.

Where a key is erased all the same, each side knows which pairs it moved, and so tells them from a pair that a fast clock enrolled.
The agent holds alerts to them, with a problem, and the phone says `UNREADABLE`. A new invitation cures both.
A running agent also went on erasing new pairs' keys up to the false day. It now goes back with its clock.

**Cost.** An outage looks the same. For a day after one, keys are erased late by its length: after 30 s of outage by 30 s, and after three days a stolen phone may open the last day before it. An unbroken log costs nothing.
The test that a phone erases keys once pages and clock have moved on used a jump of two days for that. It now runs pages through midnight, and a new test pins the outage.

**Still open.** Keys are erased too soon if false pages run on for over a day, or if the first page or receipt that a device sees, when new or just upgraded, is false. The same may happen under a budget, where a page may cover several rounds, to a device that has not seen the latest true pages.
If only the phone erased them, its organizer cannot know: alerts count as saved, and the phone warns but never shows them.
No rule can close this. A device that has seen a day of false pages sees just what it would if that day had come, and must erase the key or break the promise on stolen devices.

| Weighed | Why not |
| --- | --- |
| Erasing only once the time since boot agrees | A restart hides that time |
| Keeping a key for some hours more | It covers only errors that small, and a stolen phone always opens more |
| Erasing nothing for a day after any jump | One missed round a day would stop erasing for good |
| Doubting a device's first page | Every new or upgraded device would keep old keys for a day |
| Trying later days' keys too | It mends only the organizer's form, for so many days, and multiplies a light reader's matches by chance |
| Holding every alert whose pair begins after today | A pair that was enrolled by a fast clock looks the same, and works |
| A repair that names the latest void time, before which no key is used | It changes the directory's format |

**Tests.** `log_time.rs` has the rule's. The phone's are in `repaired_clocks.rs`, where `a_phone_gets_alerts_after_clocks_were_ahead_for_over_a_day` is expected to fail.
The agent's are `clocks_that_were_days_ahead_together_lose_no_later_alert` and the three after it.
