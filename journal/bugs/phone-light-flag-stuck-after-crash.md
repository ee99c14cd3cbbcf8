# `--reads light` stuck after a crash

**Found by** a model testing the phone.

**How it showed.** A phone crashed soon after the change to the light pace. With `--reads light` it then stayed cut off, and asked nothing.

**Cause.** After a crash it reads the 128 pages before its cursor again. Some were at the whole pace, which that option forbids. The keeper asks only about pages from the cursor on.

**Fix.** The reader skips them once their headers show the pace. Nothing is asked, since none is owed: an agent starts its streams afresh at a change of pace, so no later alert has its text there.
The prediction was a change to `Consent`. None was needed.

**Cost.** Up to eight whole pages, in such a run.

**Tests.** `light_reads_alone_go_on_after_a_crash_soon_after_the_change`.
