# A relay that is cut off calls published pages unpublished (open)

**Found by** a model testing the core.

**How it shows.** A relay that knows that it is behind answers 404, "not published yet", for later pages, where 503 is due.

**Cause.** `Held::plan` refuses a page beyond its newest before it asks whether it is current.

**Not attempted.** There was no time for a fix.

**Test.** `a_replica_that_is_behind_calls_no_page_unpublished` is expected to fail.
