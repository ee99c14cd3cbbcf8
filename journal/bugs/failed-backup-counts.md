# N17: a backup that failed counted as made

**Found by** a model testing the operator's tools.

**How it showed.** `org backup` found no room and left no file, but the status gave its time and stopped warning.

**Cause.** The agent counted a backup when it sent the last byte.

**Fix.** The taker gives a ticket, and says with it when the file is whole and synced. A page cannot see whether the browser saved a download,
so the console has a button for that. A download with no ticket at first counted as before, which left the bug in every script. Now it never counts.

**Cost.** One more route, and one more press in the console. A script with no ticket still gets its backup, and the status goes on warning.

**Test.** `a_backup_that_did_not_fit_does_not_count`.
