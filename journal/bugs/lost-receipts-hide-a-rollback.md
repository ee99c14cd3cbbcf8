# Open: an agent that has lost its last receipts misses a rollback

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** The agent's computer loses power just after an alert is saved. A shard's disks then [go back](unseen-rollbacks.md), but no further than the last receipt on the agent's disk. The agent finds no loss, so it does not send again an alert that it had recorded as saved in those pages. Only the missed loss has been shown, and not on real processes.

**Cause.** The file of receipts is written up to four times a second and synced every 4 s, apart from the store. So the store can call an alert saved in a page whose receipt the file lacks. The agent checks only the receipt in the file, and that page still stands.

**Untried cure.** Record an alert as saved only once the file has synced a receipt as new as its page, and send it again after a crash otherwise. Syncing the file for real work alone would not do, because relays are shown what it holds.

**Test.** `a_loss_is_found_though_a_power_cut_took_her_last_receipts`, which is expected to fail.
