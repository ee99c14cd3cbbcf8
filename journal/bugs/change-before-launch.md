# N93: a change before the launch left a federation that never started

**Found by** a model testing the operator's tools.

**How it showed.** After `fed found` and `fed recovery-key`, every `relay found` said to just run the relay. No log existed anywhere, so all waited for ever.

**Cause.** A second version was taken to mean that the federation runs.

**Fix.** `relay found` asks the relays then, and refuses only if one has a page, or if the first version does not list this one. The logs are founded from the first version, and follow the later ones.

**Cost.** Up to 5 s if a relay is silent.

**Test.** `a_change_before_the_launch_does_not_keep_the_federation_from_starting`.

**Again.** Another model found that a volunteer who came after any shard's first page was refused, so a shard whose volunteers were all late never started. `relay found` now asks about each of the relay's own shards,
followers too, and founds those that have no page. The test is `a_volunteer_who_is_later_than_another_shards_first_page_can_still_found`.
