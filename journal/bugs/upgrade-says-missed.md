# An upgraded phone said that it had missed pages which it had read

**Found by** a model testing an earlier fix. No release had it.

**How it showed.** It said `MISSED` as it read its last day again.

**Cause.** The start of that day was pruned, and the phone had forgotten where its cursor stood.

**Fix.** It stores that place, and counts only later pages.

**Cost.** If 0.6.0 did skip pages that are pruned by now, nothing says so.

**Test.** `pages_that_it_had_read_before_the_upgrade_are_not_called_missed`.
