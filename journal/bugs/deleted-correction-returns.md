# A deleted correction from 0.6.0 can be shown again

**Found by** a model testing the fix of [same-id-as-deleted](same-id-as-deleted.md), which caused it.

**How it showed.** An agent of 0.6.0 sent a correction with a key, and a member deleted it. The agent was upgraded and restored from an earlier backup, and its script handed in the same correction again. Her phone showed it a second time.

**Cause.** `Version::is_other_than` takes a higher revision with another last byte for a new version. In 0.6.0 that byte was part of the time, so it differs in 255 cases of 256.

**Fix.** A last byte of 0 now says that it is no tag. An agent gives it to keyed versions for 31 days after its store was upgraded, which a restore from a backup of 0.6.0 also does. Phones remember a deleted alert for 30.
The header has no spare bit to say which release wrote it, so the phone cannot tell by itself.

**Cost.** In that month, keyed versions have only their first tag, as in 0.6.0.

**Tests.** `a_deleted_correction_that_release_0_6_0_sent_stays_deleted_when_it_is_dated_again` and `only_keyed_versions_soon_after_an_upgrade_are_untagged`.
