# "3 of 2 other relays answer"

**Found by** a model following the guides.

**How it showed.** A fourth relay was added and started. Until that took effect, the others' status counted it among those that answer, and not among those that exist.

**Cause.** One count was of links, and the other of the directory in force.

**Fix.** Both count the relays in that directory.

**Test.** `a_relay_counts_no_more_peers_than_are_listed`.

**Cost.** None.
