# Notes right under the list became people

**Found** by a model testing the console of 0.6.0.

**How it showed.** Dated log lines and totals with no blank row above them were imported. So were former members under "Left in 2026:".

**Cause.** Rows were held against the people above them only below a gap, and a heading was only a gap.

**Fix.** Rows above the first gap are held against those above them too, by a stricter rule (`gaps.rs`). Rows under a heading are questions unless it is shown only to divide the list (`sections.rs`).

**What failed.** Asking under every line of one cell stopped ordinary lists that have "South Block" or a remark half way. So places and sentences are let through, and an unknown heading asks. Taking a name that is a number for a total's stopped a row that an earlier test reads as a person. So did doubting every sparse row with a new kind of id, in two browser tests; one with a date where the others have theirs now passes.

**Cost.** A last member with few details and an id far from the others' is a question.

**Not covered.** A row that is like the members' in every cell, under no heading or one that is let through. Nothing in the file tells it from a person's.

**Tests.** The last three in `console/tests/import/gaps.rs`.
