# Two torn logs of three stopped a shard

**Found by** a model testing an earlier fix. No release had it.

**How it showed.** After a power cut two logs ended in zeros, and the shard waited for a repair.

**Cause.** Only a short file counted as torn. These counted as lost disks, and a majority of those now waits.

**Fix.** A last frame that breaks off into zeros, at its start or at a sector's, is torn too.

**Cost.** Synced frames that a disk has zeroed pass for a torn write after a reboot, as those that it has cut off already did. A majority of logs that are otherwise corrupt, or copied, still waits for a repair.

**Test.** `two_logs_of_three_that_end_in_unwritten_sectors_need_no_repair`.
