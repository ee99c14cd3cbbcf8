# The last saved column lay in the future

**Found by** a model checking a record of requests.

**How it showed.** All clocks ran an hour ahead, and were put right. After a repair and another alert, `last_column_ms` was still an hour ahead.

**Cause.** It was the greatest time of any receipt.

**Fix.** A newly saved column replaces a time that lies ahead of the clock.

**Test.** `the_last_column_is_not_dated_by_clocks_that_have_been_put_right`.

**Cost.** None.
