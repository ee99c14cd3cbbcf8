# A junk row that is like a member's in every cell is imported (open)

**Found by** a model, while it wrote [the rules for rows below a gap](../import-shows-all.md).

**How it shows.** `109,Jo Plumber,North,900 555` directly below members 101 to 108 becomes a person. The preview names her as new, and she gets nothing unless she is invited.

**What 0.8.0 changed.** [Every block below a gap is a question](../import-rules.md), so the row is caught if a blank row or a heading stands above it. It is also caught if its id has another form.

**Why no rule can help with the rest.** The same bytes are a clean list whose last member is called Plumber, and that must import with no question.

**Test.** `the_plumber_who_has_a_row_like_any_members_is_not_imported`, expected to fail. It first checks that the row below a gap can be skipped.
