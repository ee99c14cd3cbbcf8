# A new phone began after its first alert

**Found by** a model testing the operator's tools.

**How it showed.** Slower pages were published a minute after their time. A member who joined in that minute never got her first saved alert, and her phone said that it was current.

**Cause.** The phone counted back from the newest page at the planned interval. Pages had come faster.

**Fix.** The count is a guess. The phone stores the time from which it must read, and goes further back until its first page is no later than that. See [the design](../pages-are-the-truth.md).
Nothing tells which phones 0.6.0 misplaced. So after the upgrade, any that was set up while pages were slower than under some other version reads its cursor's day again.

**Cost.** Up to a day's pages once, for those phones. That includes all who joined at the light pace in a federation that began at the whole one. A wrong guess costs another round trip.

**Tests.** Those in `simulation/plans/first_page.rs`, and `plans::life`.

**Beyond mending.** A phone that 0.6.0 took past a midnight has erased the keys of the pages that it skipped.
