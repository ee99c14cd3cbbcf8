# An upgraded phone with short runs never ended its search

**Found by** a model testing the fix for [the upgrade's leak](bug-upgrade-reads-again.md), which caused it. Release 0.4.0 has no such search.

**How it showed.** Unless one run covered about 2,560 pages, every run fetched the same pages again. The cursor never moved, and the phone said `CUT OFF`.
The search also came before her real backlog, so an alert that was saved over 160 pages ago, while she was off, waited for all of it.

**Cause.** The search was the reader's cursor, set back. Its progress was stored every 512 pages, and then rounded down to 2,048 at the next start. The oldest gap is read first.

**Fix.** The search has its own place and connection, and goes on only while the phone has every other page. Its place is stored at a stop too, and the next run starts one look-back before it.
A source that refuses it is not blamed, so it never holds up the cursor. The cursor may now pass a piece whose link the search has yet to find, so the search follows it, for up to two days of pages.
A record from before the upgrade is kept until the search ends.

| On real processes: 900 pages read by 0.4.0, then an alert and 200 pages, then twelve runs of 1.2 s | The alert | The cursor |
| --- | --- | --- |
| Before | Never shown | Never moved |
| After | Shown in the first run | At the newest page from the first run |

**Set aside.** Resuming in the right place alone leaves her backlog behind a day or two of pages. Removing the search loses the half alerts for good, and searching only where one waits is the leak.

**Cost.** Until the search ends, a run's first `Current` and a dozing phone's sleep come up to 5 s later, and each run or crash fetches 128 or up to 640 pages again. Up to two more days of pages are fetched twice, if the phone was off that long or only runs briefly.

**Tests.** `the_search_after_an_upgrade_goes_on_from_where_a_short_run_left_it`, and `simulation/upgrade.rs`, whose seven tests fail without the fix.

## A light reader said `WAITING` for later alerts too

**Found by** the same model. The upgrade noted only that some record waited, so any later record counted as that one.

**Fix.** It notes which records wait.

**Test.** `a_light_reader_says_that_an_alert_waits_only_for_a_record_from_before_the_upgrade`.
