# Open: one liar and a partition fork a shard of three or five

**Found by** models reading the replicas' rule for signing. Commit adc79b3b turned its expected failure into a test that requires the fork, and the docs called it a limit. A model that read the tests' history put it back.

**How it shows.** A lying leader gives each side of a cut another page under one number. Each side hears neither the other nor most witnesses, and signs after 2 s. Both pages are certified, and an alert that is saved in one does not reach the phones that read the other. `lantern fed repair` ends it.

**Why it stays.** Each side hears the same as when the leader is honest and the other side is dead, and the requirements then call for a page. [Even shards](../even-shards.md) do not have it. Three cooperatives keep three replicas, since with two no relay could fail.

**Tests.** The expected failures `a_liar_and_a_partition_fork_nothing_among_three` and `…_among_five`. Two passing tests play the same runs and require that a repair ends the fork.
