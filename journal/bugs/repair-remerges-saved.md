# A repair sent a saved alert again with today's values

**Found by** a model testing the operator's tools.

**How it showed.** Vote 1 was saved, vote 2's codes were imported, and a shard was repaired. A phone that had been away showed vote 1 with vote 2's code.

**Cause.** A repair queues ended alerts again, and their texts were made afresh from the roster.

**Fix.** A saved or expired alert keeps its values too, with no question. See [Kept values](../kept-values.md).

**Cost.** Old values stay in the store until their alert or their person is erased. Values that were replaced before the upgrade are gone.

**Tests.** `a_repair_sends_a_saved_text_again_as_it_was`.
