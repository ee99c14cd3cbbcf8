# A copy after one that never went began a series of its own

**Found by** the one simulated world, before this logic was released. A follower cancelled a copy that had reached nobody, and later approved the desk's correction. She then corrected the first copy, for everyone. Phones marked her new text as corrected by the older one.

**Cause.** The second copy corrected nothing, so the outbox kept it apart from the first. Phones rank all versions of one alert together. Her correction exceeded only the first copy's revision, and she was not asked to look at the second.

**Fix.** Such a copy still goes to the rule's group as a plain alert, but joins the series.

**Cost.** None.

**Test.** `her_correction_of_a_copy_that_never_went_is_in_one_series_with_the_later_copy`. The world no longer meets the case, since its followers correct the last version that counts.
