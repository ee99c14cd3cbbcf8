# A block begins and ends when she says so

This was the design up to 0.7.0. [A switch has replaced it](blocks-and-households.md).

**An alert is skipped only if a block surely held for all the time in which it can have been saved.** Earlier designs chose one time for each alert and each word, and every wrong choice was a bug.

## When she gave her word

A block is a stretch of the federation's time. She may block or unblock when the phone does not know that time: after a restart, or whenever the app has just been opened.
So each end is first *noted*, with both of the phone's clocks, and *dated* once the time is known. If time then goes back past it, it is dated again from the note.

| When the phone learns the time | Her word was given at |
| --- | --- |
| In the same boot | The present, less the uptime since |
| After a restart, with the same error in its clock as before her word | The wall clock's reading, less that error |
| After a restart, with another error or an impossible reading | Any time from her cursor to the restart. The block is made as short as that allows |

Behind a cache the phone may never be told the time. It then goes by the newest page, once it is up to date. If that page looks old by her clock, [alerts in the block wait](bugs/fast-clock-puts-block-off.md) and none is skipped.

## When the alert was saved

A page's date can be false. The phone keeps the places where dates jump forward or step back, and these widen the time.

| What it has seen | The alert may have been saved |
| --- | --- |
| Only jumps, which are outages | At its date |
| A later step back, or a date after the present | Earlier, by that step or by the jumps before it |
| An earlier step back, and a later jump | Later, by the smaller of the two |
| A jump, and relays that have gained on the phone's clock since her word | Earlier or later, by the smaller of the two |
| A jump over midnight or a new version, while the phone was away | Earlier by that jump, since the shard may have waited for a false time |

An alert is shown as soon as no block surely covers it. Otherwise it is stored aside until the phone is up to date, since the next page may raise a doubt.

The cost is alerts that she had blocked and gets anyway. The likeliest case is the last row: she blocks around a real outage over midnight UTC, and her phone is off when it ends. For as long as the outage lasted, alerts in that backlog can come.

A test tries every order of block, alert, unblock, wrong clocks and mended ones. It found one more loss: a shard that has gone back repeats dates, and an alert was given the number of the first page with its date.

| Weighed on paper | Why not |
| --- | --- |
| Judge at once, by the wall clock | A slow clock loses alerts from before the block |
| Treat every restart as doubt | In the app each opening is one. A block made without a signal would not hold until her next visit |
| Read the pages again once the time is known | Relays would see that she had blocked someone |

One case is left. If the clock was slow only during the boot in which she blocked, by less than her time offline, nothing shows that, and the block begins too early by that much.
