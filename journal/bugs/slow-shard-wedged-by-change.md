# A slightly slow shard stopped for good when a directory came

**Found** by a model that tested the relays. Four relays stalled for 0.3 s in every 2 s, and still made every page. An organizer's key was replaced while two of them paused for 5 s. The shard then made no page in 200 s, with all its relays up.

**Cause.** Two limits waited for each other. A page that names an older version than its round's is signed only once another round is committed. A leader that is short of time began no round while a page lacked its certificate.

**Fix.** Pages that may be waiting for a round no longer count against one, as the limit on the backlog already had it.
The leader's other reasons to skip a round were read for the same mistake. None waits for a round, but a backlog from its other shards could last for ever. So a leader now skips at most eight pages in a row, whatever the reason.

**Cost.** A starved leader may begin one round in 32 s that it then loses.

**Test.** `a_slow_shard_goes_on_whenever_a_directory_comes`. On real processes the alert now took 2.3 s.
