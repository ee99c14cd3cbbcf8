# Open: pages do not name a replacement until its newcomer runs

**Found by** a model that read the tests' history. The fix for [death-while-newcomer-is-late](death-while-newcomer-is-late.md), in commit a0e73090, brought it, and changed the tests that had required a page to name the replacement.

**How it shows.** A relay is replaced, perhaps because it was seized, and the newcomer is off. Pages go on naming the version before. A phone that reads whole pages may then not learn that the relay was dropped, and its signature still counts.

**Why it stays.** Pages never go back a version. Once they name the new one, the dropped relay cannot sign, and one more death stops a shard that has a majority of its voters.
Only the administrator knows whether a relay was seized, so a mark in the directory could choose between the two. That is untried.

**Tests.** Those that had waited for such a page in their set-up keep their new set-ups, since they test other things. The old requirement is in these expected failures:

| It was in | Now also in |
| --- | --- |
| `missed_versions.rs` | `a_page_names_a_replacement_while_its_newcomer_is_off`, on real processes |
| `relays.rs`, `stalls.rs` | `pages_name_the_replacement_of_a_live_or_dead_relay_while_its_newcomer_is_off`, simulated |
| `dead_successors.rs` | `so_they_do_a_step_that_adds_a_relay_which_is_off`, simulated |
| `simulation/dropped.rs` | `it_waits_no_longer_once_that_majority_is_there_without_the_newcomer`, with the old seeds |
| `simulation/liar/screened.rs` | `its_pages_wait_for_it_to_hear_of_a_directory_that_only_replaces_a_relay`, which is the old test |
