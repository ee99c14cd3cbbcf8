# A junk row that is like a member's in every cell is imported (open)

**Found by** a model, while it wrote [the rules for rows below a gap](../import-shows-all.md).

**How it shows.** `109,Jo Plumber,North,900 555` below members 101 to 108 becomes a person. The preview names her as new, and she gets nothing unless she is invited.

**Why no rule can help.** The same bytes are a clean list whose last member is called Plumber, and that must import with no question. Asking about every row below a gap would stop all 300 lists in `people_below_a_gap_who_are_like_those_above_are_no_question`, and still miss the row with no gap above it.

**Test.** `the_plumber_who_has_a_row_like_any_members_is_not_imported`, expected to fail.
