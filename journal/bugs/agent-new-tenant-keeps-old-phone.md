# `--renamed new` was ignored under an unchanged name

**Found** by a model testing the agent of 0.6.0.

**How it showed.** Flat 3B was listed as "The tenant". The organizer said that it was someone new, the command said "Updated", and the old phone went on getting alerts. An import's `--new-person` was dropped too.

**Cause.** An answer counted only where a question had been raised, so that one answer on a whole list could not cut off every phone.

**Fix.** An answer about one person now always counts: `add` and `invite` with `--renamed new`, `--new-person ID`, and a posted person with `uid` and `version`. Posted without those, it gets 409, since it may be a blanket answer or a repeated request. An import's `--renamed new` still answers only its questions.

**Cost.** Typing such a command again replaces the newcomer too. A program that put `"renamed": "new"` on unchanged people must stop.

**Tests.** `someone_whom_she_calls_new_inherits_nothing_even_under_the_same_name`. `a_shared_first_name_decides_nothing_wherever_it_is_typed` required the bug, and now checks the refusal.
