# `fed status` called a working shard stopped

**Found by** a model testing replacements.

**How it showed.** With two relays and a newcomer that had not started, pages kept coming and the status exited with 3.

**Cause.** It counted only the replicas of the version in force, while the old ones signed the pages.

**Fix.** A shard is not stopped if a current replica has a fresh round, and its pages name an earlier list. The newcomer is still missing, so the status exits with 1.

**Test.** `organizers_come_and_go_while_a_shard_needs_the_dropped_relay`.
