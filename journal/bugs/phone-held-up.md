# After N61: one stall in a long backlog left a running phone cut off

**Found by** a model testing the phone's fixes.

**How it showed.** One sync took 20 s during a backlog of over 64 MiB. The phone showed 9 of 13 alerts, and said `CUT OFF` until it was restarted.

**Cause.** Only a new run went back for dropped pages. It went to a multiple of 2,048 and queued all from there, so with large pages it could drop them again before it had got any further.

**Fix.** When the keeper gets to the gap, a new reader starts from its cursor. That reads from a multiple of 2,048 and hands on only what is missing, so each try gains a queue's worth. It starts on a step of 2 s on the reader's clock.

Going back shows a relay that the keeper stalled, so no alert may be able to stall it. An app that was busy with an alert could, and the keeper now never waits for the app: past 16,384 unheard `Page` events it leaves those out.
What is left is a disk that hangs. The cursor is written every 512 pages, each second in a backlog, so that stalls the keeper with or without an alert. An alert can bring the stall forward by under 512 pages, from a time that relays do not know.

**Cost.** Up to 2,176 pages read twice. Up to 75 MB while the app hangs. Whole reads no longer say `Overflow` in mid-run.

**Test.** `a_run_that_was_held_up_reads_what_it_missed_and_shows_no_relay_where_that_began` and `an_app_that_is_busy_never_holds_the_keeper_up_and_misses_only_pages`.
