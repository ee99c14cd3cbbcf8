# Later alerts waited behind pages that she had not agreed to

**Found by** a model, while [retiring digest reads](../retiring-digest-reads.md).

**How it showed.** A light reader who never agreed to the whole pace got only the alerts that were sent while her phone ran.

**Cause.** The cursor stayed before those pages, and a run reads only the newest 160 ahead of it.

**Fix.** The cursor goes on past them, and goes back when she answers. See [the design](../pages-are-the-truth.md), which also says why there is no second cursor.

**Cost.** A few whole pages, to find where that pace ended. If she answers, the later pages are read a second time. Until then, or until relays prune those pages, no key is erased, as before.

**Tests.** `she_need_not_answer_for_alerts_that_were_saved_at_the_light_pace`, which was an expected failure, and those in `simulation/plans/declined.rs`.
