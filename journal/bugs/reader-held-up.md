# N61: a slow app stopped a light reader's fetches

**Found by** a model testing the guards.

**How it showed.** 82 s after an alert went to a paused terminal the requests stopped, which tells a relay who was notified and when.

**Cause.** The app ran on the keeper's thread, and the reader waited when its queue was full. A tick counted as 128 pages.

**Fix.** The keeper has a thread of its own, and the reader never waits. A queue without a bound would have held a week's backlog, 1.4 GB, and spilling to disk fails when the disk is what hangs.
So past 64 MiB reports are dropped, the phone says `WAITING`, and the next run reads those pages again from a rounded point.

**Cost.** One more thread, and up to 83 MB while the app hangs. A phone that cannot scan 560 pages a second needs several runs for a long backlog.

**Test.** `phone::held_up` on real processes, the test in `handover.rs`, and `a_keeper_that_has_missed_pages_says_so_…`.
