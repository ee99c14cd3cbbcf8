# A misplaced block emptied an agent's store, and it said "nothing lost"

**Found by** the fuzz target `agent_store`, after 7,721 inputs.

**How it showed.** In a store by 0.4.0, one leaf was written over the root of the rows. The agent started with no people and none of its 71 alerts, and said that an entry was mended with nothing lost.
Release 0.4.0 loses them too, but says that it was rebuilt.

**Cause.** Such a tree is sound by itself, and only a check of the whole file notices the pages that it has lost. A rebuild took the first table that passed its own check for whole. At an upgrade
the second copy was made before any check, and so agreed. In today's format the same block made a rebuild ignore a second copy that had everything.

**Fix.** Of two sound tables, a rebuild takes the one with more rows. A store with one copy is checked before it gets a second, and its rebuild is never called whole.
The store that showed it is now refused, since its settings are gone too.

**Cost.** One more read of the file, at the upgrade only. Until an agent has started and rebuilt it, other commands refuse an older release's store whose structure is damaged.

**Neighbours.** Sixteen single bits were flipped in the structure of a store by 0.4.0, on real processes. Release 0.4.0 starts on 13, the code before this fix on 11, and this on the same 13 as 0.4.0.
One of those had a wrong count of free pages, on which the migrations failed before any rebuild. A rebuild now migrates a fresh copy of an older store.

**Tests.** `a_table_that_is_sound_but_cut_short_gives_way_to_the_other`, `a_store_that_had_one_copy_is_not_called_whole` and `an_older_store_with_a_wrong_count_of_free_pages_is_rebuilt`.
