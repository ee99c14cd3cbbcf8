# N107: a used-up quota was not a full disk

**Found by** a model reading SQLite.

**How it showed.** Under `EDQUOT`, `org send` said "disk I/O error" and exited 1, not 3.

**Cause.** SQLite says "full" only for `ENOSPC` from a write.

**Fix.** After an I/O error the agent looks at `errno`, as `sqlite3_system_errno` does. That also covers `ENOSPC` from a sync or from making
the journal, and the agent's other files. It cost nothing.

**Test.** `a_used_up_quota_is_a_full_disk`.
