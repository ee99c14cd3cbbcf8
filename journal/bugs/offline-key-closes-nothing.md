# With the key offline, former relays' keys stayed good

**Found by** a model testing the operator's tools.

**How it showed.** `rebalance --offline` said "Done", and `oldest_named` never rose. A seized relay's key could go on certifying pages under an old version.

**Cause.** A version may be closed only once pages have left it behind, which only the relays can say.

**Fix.** `fed status` writes that version, its id and the round to `reached.json`. It stays true, so an offline command can use it at any later time. Without the file, `rebalance` says what is left to do.

**Cost.** One more file to carry.

**Test.** `a_key_that_is_offline_closes_the_versions_of_a_replaced_relay`.
