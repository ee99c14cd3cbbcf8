# A deleted correction from 0.6.0 can be shown again

**Found by** a model testing the fix of [same-id-as-deleted](same-id-as-deleted.md), which caused it. **Open**, as `deleted-correction-returns`.

**How it showed.** An agent of 0.6.0 sent a correction with a key, and a member deleted it. The agent was upgraded and restored from an earlier backup, and its script handed in the same correction again. Her phone showed it a second time.

**Cause.** `Version::is_other_than` takes a higher revision with another last byte for a new version. In 0.6.0 that byte was part of the time, so it differs in 255 cases of 256.

**No fix was tried,** for lack of time. The phone would have to know which release dated a revision. The earlier fix stays, because its bug lost an alert and this one repeats one.

**Test.** `a_deleted_correction_that_release_0_6_0_sent_stays_deleted_when_it_is_dated_again`, an expected failure. Its revisions are made by hand, so a fix that marks new revisions must mark the second one too.
