# Four small faults of a relay and its status

**Found by** models testing the core and the operator's tools, two of them by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 3 s without file descriptors, a lone replica lacked a page for good | Any failed read was damage, which only a peer's copy cleared | Missing pages are read again, and a reader's failure counts only if files can be opened | `a_page_that_failed_one_read_is_not_missing_for_good` |
| `fed status` passed while a round from the future stopped the shard | Any late enough round was fresh | It must be near the relays' time | `a_shard_whose_last_round_is_in_the_future_has_stopped` |
| A follower whose clock was set back stayed current with every replica silent | Its timers are wall times | It forgets them when the clock steps back | `a_clock_that_is_set_back_keeps_no_silent_replica_in_touch` |
| `--admin-listen` among the unit's flags kept the relay from starting | The unit gives it too | The last one counts | `the_units_admin_address_can_be_overridden` |

**Still open.** [Old pages need a descriptor](old-pages-without-files.md).
