# A test's lying leader withheld nothing from its followers

**Found by** reading, by the model that built [the locks](../locks.md).

**Cause.** `a_leader_cannot_keep_certified_receipts_from_one_agent` decodes replicas' messages itself, and still expected their third format. So it let all of them through.

**Fix.** It reads today's format, and fails if it has withheld none.
