# A short cut keeps a shared link full for minutes (open)

**Found by** a model that tested crowds.

**How it shows.** 600 running phones used a sixth of an uplink, which was cut for 15 s. It then stayed full for 160 s, and alerts were up to 133 s late.

**Cause.** A silent front counts as late, so she leaves it. Every phone then dials several replicas at once, and uploads to one that lacks her question. From there it is [the choked link](crowd-shared-link-chokes.md).

**Why it is open.** She cannot yet tell her own link's silence from a front's. She forgives only a broken connection, so [going back to her pair](../going-back-to-her-pair.md) does not cure it.

**Test.** `they_are_in_time_again_a_minute_after_it_was_cut`, an expected failure. The same phones pass with no cut.
