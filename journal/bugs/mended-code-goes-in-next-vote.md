# A code that was mended for one vote went in the next

**Found** by a model that tested [the fix for codes in two sheets](second-sheet-outdates-first.md), which brought it.

**How it showed.** A sheet of one row mended a code for a scheduled ballot. The next vote's sheet lacked her, or had `#N/A` for her, and her phone showed the first vote's code.

**Cause.** The mending counted as the first sheet of the next vote. Only an alert's acceptance or its end closed a renewal, and not its taking new values.

**Fix.** Values that a waiting alert has taken, by an import or a release, count as used. Only another sheet for the same alert goes on from them. A sheet that changes one or two values, adds nobody and leaves nobody behind begins no renewal. An error in her cell outdates her value whatever came before.
The same model saw that any merged alert which ended between two sheets closed the renewal. Now only one that merges the field does.

**Cost.** If a vote's first sheet has just one or two people, the ballot is refused until that sheet is imported again. Three or more values that are mended and never merged still count as a first sheet.

**Tests.** `a_code_that_was_mended_for_one_vote_does_not_go_in_the_next`, and the two after it.
