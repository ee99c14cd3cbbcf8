# N76: with over 16 fields in use, statuses and alerts waited or spun

**Found by** a model testing the guards.

**How it showed.** Twenty parallel requests for values got no answer in 60 s. With 17 scheduled alerts, each status read the roster 34 times.

**Cause.** Sixteen indexes were kept by last use, half built or not, and a status built whatever it lacked in one step.

**Fix.** A half-built index is never dropped, and a chore finishes it. Whole ones give way by their size. A status reads at most 10,000 rows and passes over alerts whose fields are not ready. A list of alerts builds its indexes in slices first.

**Cost.** Indexes beyond 16 can hold a million values. After a restart on a large roster, warnings about scheduled alerts come some seconds late. Starting or fetching one scheduled alert still builds a missing index in one step.

**Test.** `twenty_fields_*` and `a_status_reads_little_of_the_roster_*` in `worker/tests/room.rs`.
