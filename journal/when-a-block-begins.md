# A block begins and ends when she says so

A block is a stretch of the federation's time. She may block or unblock when the phone does not know that time: after a restart, or whenever the app has just been opened.
So each end is first *noted*, with both of the phone's clocks, and *settled* once the time is known.

| When the phone learns the time | Her word was given at |
| --- | --- |
| In the same boot | The present, less the uptime since |
| After a restart, with the same error in its clock as before her word | The wall clock's reading, less that error |
| After a restart, with another error or an impossible reading | Any time from her cursor to the restart. The block is made as short as that allows |

Behind a cache the phone may never be told the time. It then settles by the newest page, once it is up to date.

A run finds alerts before it is told the time. Those that an unsettled block may cover are stored aside, and judged when it is settled. One that comes after an unblock, by the phone's clock and by all that relays have shown, does not wait.

| Weighed on paper | Why not |
| --- | --- |
| Judge at once, by the wall clock | A slow clock loses alerts from before the block |
| Treat every restart as doubt | In the app each opening is one. A block made without a signal would not hold until her next visit |
| Read the pages again once the time is known | Relays would see that she had blocked someone |

One case is left. If the clock was slow only during the boot in which she blocked, by less than her time offline, nothing shows that, and the block begins too early by that much.
