# A short cut kept a shared link full for minutes

**Found by** a model that tested crowds.

**How it showed.** 600 running phones used a sixth of an uplink, which was cut for 15 s. It then stayed full for 160 s, and alerts were up to 133 s late.

**Cause.** A silent front counted as late, so she closed its line. Every phone then dialled several replicas at once, and uploaded to one that lacked her question. From there it was [the choked link](crowd-shared-link-chokes.md).

**Fix.** She keeps a silent line for 30 s, and most come back to life. While her link crawls, she [tries the replicas that have her question](../one-upload.md) before she uploads it.

**Cost.** A relay that has lost its power is dialled again 20 s later than before. She tries the others as soon as she did.

**Test.** `they_are_in_time_again_a_minute_after_it_was_cut`.
