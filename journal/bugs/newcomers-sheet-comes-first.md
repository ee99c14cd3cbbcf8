# Open: new codes count as old if their sheet has only newcomers and comes first

**Found** by a model that tested [the fix for codes in two sheets](second-sheet-outdates-first.md).

**How it shows.** A building joins, and its sheet has the next vote's codes. The sheet for everyone else follows. The ballot is refused for the newcomers until their sheet is imported again.

**Cause.** A sheet that changes no value begins no renewal. It looks just like a sheet of latecomers with the last vote's codes, which must not go in the next ballot. The agent takes the reading in which no wrong code is sent.

**The untried cure** is for the second import to ask which they are.

**Test.** `the_first_of_two_sheets_of_codes_may_have_only_newcomers`, which is expected to fail.
