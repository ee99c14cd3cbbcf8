# A finished ballot's correction had the next ballot's code

**Found by** a model testing release 0.7.0.

**How it showed.** A vote call with `{{Ballot}}` was saved for everyone. The next vote's codes were imported, with no question. A correction of the first then gave everyone the next code, and marked her right one as corrected.

**Cause.** A correction had today's values unless an import had been answered with `keep`, and only an unsent alert raised that question.

**Fix.** An alert's values are [a snapshot](../merged-snapshots.md), which its edits, corrections and repairs use. That also ends two cases that had no test: an alert that started while a list mended a newcomer's value, and a repair that sent a saved alert with a later value.
The second was seen once and never traced. On 0.7.0 it happens if the alert was saved between a `take_new` list's vetting and its commit.

**Tests.** `worker/tests/merged/versions.rs`, `an_alert_that_starts_during_the_list_which_mends_a_newcomers_value_never_has_the_old_one` and `an_alert_that_is_saved_while_a_list_is_staged_takes_nothing_of_it_in_a_repair`.
