# A light reader stayed on an old directory while its relays were replaced

**Found by** a model that put the administrator's jobs under load.

**How it showed.** The federation went from three relays to two and back. The light reader was at version 12 of 52, knew no relay that was left, and said `CUT OFF` for good.

**Cause.** With two cooperatives a shard has one replica, so light reads get no page that could name a newer version. The phone looked for one every eighth visit, and took one version each time.

**Fix.** It looks whenever it finds no partner, and any look takes all the versions that the relay has.

**Cost.** One more request for each look that finds something. A light reader is still cut off, and says so, for as long as its shard has one replica.

**Test.** `a_light_reader_follows_the_directory_while_its_shard_has_one_replica_and_then_reads_on`.
