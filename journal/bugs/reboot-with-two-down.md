# Open: a bare majority of three or five stops after one of it reboots

**Found by** a model testing replication. A test required the wait, and is now the expected failure `three_of_five_go_on_after_one_of_them_reboots`.

**Cause.** The rebooted disk may have been rolled back, and have forgotten a page that only the absent replicas hold. The replicas hear the same either way, so going on would let one old disk lose a saved page.

A second reader checked that argument, and it holds: two majorities of an odd number may share only the rebooted replica. Shards of four and six do not wait.
