# A restarted replica said `current` while it lacked old pages

**Found by** a model testing the core.

**How it shows.** A restarted replica says `current` while it is still fetching pages from before its start.

**Cause.** `Currency` looks at the archive's end, and old pages are fetched newest first. The relay's status does list them as missing. Waiting for them all would keep phones off a relay for as long as its copy takes.

**Fix.** Until it has looked for every page, its head and status say `copying` in place of `current`. It serves new pages as before, and phones and `lantern fed` count it as in touch.

**Cost.** A phone of 0.6.0 does not count such a replica when it asks whether a shard has stopped, and the Python reader refuses it.

**Test.** `a_restarted_replica_is_current_only_with_every_page_from_before_its_start`.
