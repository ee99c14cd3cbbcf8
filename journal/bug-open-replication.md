# K14, K15, K17, K18, K22: what is still open in replication

All were known from earlier reviews by models. No fix was tried this time. Each has a test that is expected to fail.

| Bug | Test | What a fix needs |
| --- | --- | --- |
| K14: a liar and a partition fork a shard | `a_liar_and_a_partition_fork_nothing` | Six replicas and four signatures |
| K17: three of five wait after one reboots | `three_of_five_go_on_after_one_of_them_reboots` | The same. Two silent peers and an old disk could hide a saved page |
| K18: clocks that were ahead together | `a_shard_goes_on_once_clocks_that_were_all_ahead_are_mended` | Rounds must rise, so a way to go on that voids no page |
| K15: held rounds | `rounds_held_past_a_revocation_are_refused_by_followers_that_cannot_hear_each_other` | A way to tell late from held without the peers' reports |
| K15: unsigned pages in an old log | `a_log_from_before_committees_takes_no_new_page_that_none_signed` | A signed round from which committees are required |
| K15: short hashes | `a_receipts_hashes_are_too_long_to_search` | Longer receipts. The test checks the length, and does not search |
| K22: a liar stops a shard | `followers_that_were_each_told_another_page_go_on_by_themselves` | A view change |
| K22: empty entries | `a_leader_cannot_make_its_followers_sync_empty_entries_without_end` | A limit on terms as well as on entries |

The random liar also fails on about 1 seed in 2,000 (3124 is one), before the changes to elections and after. A round that one replica had called committed is missing
after the repair, while every certified page is there. We take it for the liar's split of its followers, and did not trace it.
