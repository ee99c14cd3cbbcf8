# An upgraded phone with short runs never ended its search

**Found by** a model testing the fix for [the upgrade's leak](upgrade-reads-again.md), which caused it. Release 0.4.0 has no such search.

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

## On a slow path it still never ended

**Found by** a model testing that fix. Behind a cache with a round trip of 60 ms, 12 of 12 runs asked for pages 0 to about 85, and stayed `WAITING`.

**Cause.** Each run fetched the look-back of 128 pages again, and its 5 s ended first.

**Fix.** A stop writes the search's last pages to `searched.pages`, even if they are only part of a look-back. The next run asks for the page after them. Every upgraded phone does, whatever it holds.

**Set aside.** Starting the 5 s after the look-back lets a slow source put off `Current` for as long as 128 pages take, at every run.

**Cost.** A file of up to 129 pages, written at each stop until the search ends.

**Test.** `runs_that_each_read_less_than_a_look_back_end_the_search_and_look_alike_whatever_it_finds`.

## `WAITING` became "Up to date" when the pages were pruned

**Found by** the same model, in 8 of 8 runs. The search skipped pruned pages without a word, although the phone knew of an alert that it never showed.

**Fix.** It notes what it skips. If a record from before the upgrade still waits at its end, the phone says `MISSED`.

**Cost.** It also says so if that text has yet to be sent, since it cannot tell.

**Test.** `half_an_alert_whose_pages_are_pruned_is_reported_as_missed_and_no_relay_can_tell`.

## A light run said "still WAITING" after the alert had come

**Found by** the same model, in 3 of 3 runs. Only whole runs asked the storage again, and not at their first verdict.

**Fix.** Every `Current` after a warning asks, unless the disk is full. `--once` stops before that, so that its end does not show whether an alert waited.

**Test.** `a_verdict_says_that_alerts_still_wait_only_if_they_may`.
