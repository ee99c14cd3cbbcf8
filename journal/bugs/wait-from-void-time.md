# A wait that was given while all clocks were ahead ends late (fixed)

**Found by** a model testing the operator's tools, 3 times of 3.

**How it showed.** The agent's clock and the relays' were an hour ahead, and an alert was given a wait of 50 s. After the clocks were set and the shard repaired, it stayed scheduled for the false time, with no warning. An edit can give it a new time.

**Cause.** A wait follows the clock only until receipts bear that out, and is then a plain time. These receipts did, falsely. The row no longer says that it was a wait, or when it was given.

**Tried.** Letting a scheduled alert's wait follow the clock for good. That cures this case. But a pause that uptime misses, as a virtual machine's may be, looks like setting the clock, and an hour's pause put an alert off by an hour.
`a_pause_that_uptime_misses_does_not_put_a_wait_off` failed, so we undid it.

**Fix.** A wait now keeps its clock's setting after receipts have borne that out, with the time at which they did. A repair of pages from that time makes it follow the clock again, if the clock has gone back since or that time is after the repair's. So a pause still moves nothing.
If the machine has rebooted in between, the setting is lost, and the wait is counted from the repair at the latest. It can then still end late, by at most the time from its giving to the repair.
That stays, as a stated limit. All that survives the reboot is that it was given between the last true page and the repair. Counting the void pages gives only the earliest that it can have been, since false clocks often follow an outage, and an expiry that is early loses an alert.

**Tests.** `a_wait_that_was_given_while_all_clocks_were_ahead_is_as_long_after_the_repair`, and the two after it. One pins the limit.
