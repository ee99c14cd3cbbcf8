# K14, K15, K17, K18, K22: what is still open in replication

All were known from earlier reviews by models. Each entry says what was fixed, what was tried, and which test is expected to fail:
[short hashes](short-receipt-hashes.md), [a liar that stops a shard](stopped-by-a-liar.md), [six replicas](../six-replicas.md), [clocks](clocks-ahead-together.md),
[held rounds](held-rounds.md), [unsigned pages](unattested-until-the-first.md) and [empty entries](empty-entries.md).
