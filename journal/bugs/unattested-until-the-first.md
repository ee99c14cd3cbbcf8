# K15: a log from before committees took pages that none signed

**Found by** a model that reviewed the lying leader.

**Cause.** Such a log took any round without an attestation until its first with one, for the sake of replicas that had yet to copy old rounds. A snapshot could mark a new shard's log in that way too.

**Fix.** The round must also name a version that release 0.2.0 or earlier signed, and must have expired. No honest leader proposes one now. Expired rounds are refused if a majority lacks them, so what is left is
`held-rounds-in-a-partition`, in a federation that has signed nothing since 0.2.0.

**Test.** `a_log_from_before_committees_takes_no_new_page_that_none_signed`.

**Since 0.8.0** no attestation is verified, and this test is gone. [Deleting old code](../deleting-old-code.md) says why.
