# N10: a longer retention cut off phones that had been away

**Found by** three models, testing the phone, the core and the operator's tools.

**How it showed.** The phone blamed every replica for withholding pages, for good.

**Cause.** It judged a claim of pruning by the retention now in force, but pages had gone under an earlier one.

**Fix.** Each version's retention counts, as of its last round. The least retention of all versions would have been simpler, but would let a replica drop pages under it for ever.

**Cost.** None.

**Test.** `pages_that_an_earlier_shorter_retention_let_go_are_skipped_and_no_others`.
