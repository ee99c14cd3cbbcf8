# An upgraded phone with short runs never ends its search (open)

**Found by** a model testing the fix for [the upgrade's leak](bug-upgrade-reads-again.md), which caused it. Release 0.4.0 has no such search.

**How it shows.** Unless one run covers about 2,560 pages, every run fetches the same pages again. The cursor never moves, and the phone says `CUT OFF`.
The search also comes before her real backlog, so an alert that was saved over 160 pages ago, while she was off, waits for all of it.

**Cause.** Its progress is stored every 512 pages, and then rounded down to 2,048 at the next start. The oldest gap is read first.

**Fix.** None has been tried. It could start a look-back before the stored page, store that at a stop, and read her own backlog first. Failing that, the search should go.

**Test.** `the_search_after_an_upgrade_goes_on_from_where_a_short_run_left_it` is expected to fail. No test shows the order.

The same tester saw a light reader say `WAITING` for a long alert that came after the upgrade, since `had_record` is never cleared. That is open too, with no test.
