# K18: clocks that were ahead together stopped a shard until that time came

**Found by** a review, and shown by a model that checked records.

**Cause.** A shard's rounds must rise. Phones, agents and tags all rely on that, so pages from the future block every round before them.

**Fix.** `fed status` says so, and `fed repair` finds the first page whose time has not come, by the relays' clocks and the administrator's both, and goes on from there. Earlier pages stay. Agents send again what they had saved on the others.

**[Still open](../replication-limits.md).** It takes the command. Replicas cannot refuse such pages: clocks that jump ahead together look like clocks that were behind and have been mended, or like a machine that was suspended. Nor can they void them by themselves:
a majority whose clocks fell behind would void true pages. An alert on a void page reaches a phone that missed it only once its agent runs.

**Tests.** `a_repair_brings_back_a_shard_whose_clocks_were_all_ahead_and_no_alert_is_lost`. The wait is `clocks-ahead-together`, and its end is `a_shard_whose_clocks_were_all_ahead_waits_until_that_time_comes`.

The script that first showed it runs no command, and still fails. A copy that runs `fed repair --yes` once the clocks are mended passes.
