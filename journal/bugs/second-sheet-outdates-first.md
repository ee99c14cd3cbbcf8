# Open: the second of two sheets of new codes makes the first one's count as old

**Found** by a model that tested [the fix for ballots with old codes](ballot-with-last-votes-code.md), which brought it. A vote's codes came in two sheets, for three people and then for the other four. The ballot was refused for the three, whose new codes were called old. No wrong code goes, and importing the first sheet again clears it, so the fix stays.

**Cause.** A sheet that renews half of a field's values outdates the rest, and the agent does not know that those were renewed too.

**The untried cure** is to remember whose value has changed since an alert last merged that field.

**Test.** `codes_that_come_in_two_sheets_are_all_new`, which is expected to fail.
