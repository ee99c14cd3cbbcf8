# A relay that is cut off calls published pages unpublished

**Found by** a model testing the core.

**How it shows.** A relay that knows that it is behind answers 404, "not published yet", for later pages, where 503 is due.

**Cause.** `Held::plan` refuses a page beyond its newest before it asks whether it is current.

**Fix.** Only a relay that is current says 404. Any other says 503, for one page and for a run.

**Test.** `a_replica_that_is_behind_calls_no_page_unpublished`.
