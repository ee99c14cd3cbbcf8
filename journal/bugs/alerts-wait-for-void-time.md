# Alerts that were sent around a repair of clocks waited for the false time

**Found by** a model checking its record of requests against the promises.

**How it showed.** With a committee, the relays' clocks were an hour ahead for 20 s, and the shard was then repaired. Of 20 urgent alerts that were sent meanwhile, or just after, 15 waited for an hour, and the status said that all was well.

**Cause.** The receipts made the agent's own clock seem an hour slow, so it booked the alerts' timetables an hour ahead. The repair changed neither those nor the newest receipt.

**Fix.** When the agent reads a repair it forgets the newest receipt, and books again every queued alert whose timetable has yet to begin.

**Cost.** A repair reads every queued alert's timetables, and a scheduled alert waits for the next receipt. If her clock really is slow, a repair starts her latest alerts' tries afresh.

**Test.** `a_repair_frees_what_was_booked_by_the_time_of_void_receipts`.
