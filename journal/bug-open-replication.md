# K14, K15, K17, K18, K22: what is still open in replication

All were known from earlier reviews by models. No fix was tried this time. Each has a test that is expected to fail.

| Bug | Test | What a fix needs |
| --- | --- | --- |
| K15: short hashes | `a_receipts_hashes_are_too_long_to_search` | Longer receipts. The test checks the length, and does not search |
| K22: a liar stops a shard | `followers_that_were_each_told_another_page_go_on_by_themselves` | A view change |

The rest have entries of their own: [six replicas](six-replicas.md), [clocks](bug-clocks-ahead-together.md), [held rounds](bug-held-rounds.md), [unsigned pages](bug-unattested-until-the-first.md) and [empty entries](bug-empty-entries.md).
