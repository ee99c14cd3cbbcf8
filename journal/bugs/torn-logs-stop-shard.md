# Two torn logs of three stopped a shard

**Found by** a model testing an earlier fix. No release had it.

**How it showed.** After a power cut two logs ended in zeros, and the shard waited for a repair.

**Cause.** Only a short file counted as torn. These counted as lost disks, and a majority of those now waits.

**A first fix** called a log intact if it broke off into zeros. That was wrong both ways. A last write with a hole in its middle still stopped the shard.
And zeros over synced frames no longer counted as a bad disk, so beside a wiped disk and a silent replica they could lose a saved page.

**Fix.** A corrupt frame with a sector of zeros, and no whole frame after it, makes the log **excused**. That counts as a lost disk while any replica is silent.
If all answer it is no reason for a repair, unless an archive has a page that no log has. A receipt is sent only for an archived page, so losing one unseen takes that archive too.

**Cost.** As in 0.6.0, two torn logs of four wait for a dead replica. A relay of 0.6.0 cannot read an excused replica's reports, so during the upgrade that one waits for its peers to be upgraded.

**Tests.** `a_majority_of_torn_logs_needs_no_repair` and the two after it, `zeroed_sectors_pass_for_a_torn_write_only_in_the_last_frame`, and `two_logs_of_three_that_end_in_unwritten_sectors_need_no_repair`.
