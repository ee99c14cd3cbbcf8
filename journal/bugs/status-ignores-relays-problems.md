# Open: `fed status` succeeds although a relay says that it is in trouble

**Found** by a model that tested the administrator's tools. A relay said that its disk would be full that day, and `fed status` exited with 0.

**Cause.** What a relay tells its own volunteer is only printed as a warning.

**The untried cure** is to count it. A rebalance waits for a clean status, and must not then wait for a relay that it is relieving.

**Test.** `a_relay_that_says_that_its_disk_is_full_is_not_well`, which is expected to fail.
