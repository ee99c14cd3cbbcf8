# A restarted replica says `current` while it lacks old pages (open)

**Found by** a model testing the core.

**How it shows.** A restarted replica says `current` while it is still fetching pages from before its start.

**Cause.** `Currency` looks at the archive's end, and old pages are fetched newest first. The relay's status does list them as missing. Waiting for them all would keep phones off a relay for as long as its copy takes.

**Not attempted.** There was no time for a fix.

**Test.** `a_restarted_replica_is_current_only_with_every_page_from_before_its_start` is expected to fail.
