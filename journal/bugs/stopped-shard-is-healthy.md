# A stopped shard's replicas said that they were healthy

**Found by** a model testing the operator's tools.

**How it showed.** After clocks that were a day ahead, `relay status` exited with 0 on every replica. `org status` went on blaming the organizer's clock, which had always been right.

**Cause.** The relay never looked at its last round. Only an offer or a timely receipt withdrew the agent's verdict, and a stopped shard gives neither.

**Fix.** A relay reports a last round that is over a minute, and ten pages, from its clock. The agent drops the verdict once relays have given it no time for as long as counts as an outage, and reports the stalled shard instead.

**Tests.** `a_repair_brings_back_a_shard_whose_clocks_were_days_ahead_and_voids_no_page`, and the agent's troubles in `sending/src/traffic.rs`.
