# Open: nothing asks for a repair when every disk of a shard is empty

**Found** by a model that tested the administrator's tools. The status said only that no majority was current, and a plain `fed repair` signed nothing. `fed repair SHARD` worked, and no alert was lost.

**Cause.** A replica asks for a repair only if some report shows that the shard has run, and no empty disk does.

**The untried cure** is to have the status say that such a shard was either never founded or has lost its disks.

**Test.** `the_status_asks_for_a_repair_when_every_disk_is_empty`, which is expected to fail.
