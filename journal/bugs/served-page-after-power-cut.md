# N18: after a power cut, the newest saved page was not served

**Found by** a model testing the core.

**How it showed.** All replicas lost power and three came back. They waited at the gate, as they must, with four of five certified pages.

**Cause.** A page was served before the archive was synced. The log could rebuild it only up to a commit index that is written with the next entry.

**Fix.** New pages are hidden until the archive has been synced, once for each batch. Saving the commit index instead would cost the same sync, and the page would still need a majority's signatures again.

**Cost.** A second sync in each round, before the page is served and after the replica's signatures have gone. The test that counts syncs now allows two.

**Tests.** `a_page_that_was_served_outlasts_a_power_cut_while_the_gate_is_shut`, `a_new_page_is_hidden_until_it_is_synced`.
