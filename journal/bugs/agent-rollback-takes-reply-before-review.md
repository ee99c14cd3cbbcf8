# A reply was taken before relays had told of a rollback

**Found by** a model testing the agent.

**How it showed.** A stranger answered a slip and was cut off, and the whole disk went back to when the slip was open. In about 1 start of 50 the stranger was enrolled again from the drop, and the review did not list the slip.

**Cause.** Sending waited until relays had handed back their stamps. Taking codes from the drop waited only for a review that had already been asked for.

**Fix.** `check_takes_posted` also refuses while the store is in doubt. The collector keeps the codes, and tries again.

**Test.** `no_posted_reply_is_taken_until_relays_have_said_whether_the_disk_went_back`.

**Cost.** A code that waits at a start may be taken a second later, and none is taken until one link has come up. A rollback that no relay tells of in time is [disk-snapshot](disk-snapshot.md).
