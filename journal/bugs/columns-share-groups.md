# Open: two columns that give the same groups are confused

**Found** by models that tested imports, with a `Block` and a `Helps in` that both name blocks.

- A blank `Block` takes the other column's value, in an audience and in a merged text.
- If the two come in separate sheets, `Block` reads as both, and importing one again takes her out of the other's group.
- An error under `Helps in` keeps someone in the block that she has left, if anyone helps there.

**Cause.** The roster knows which groups a column has given anyone, and not which it gave her. Only people in a sheet that has both columns get a copy of each, and a blank stores none.

**A failed attempt.** A heading stopped falling back on any group that another heading gives too. That mended the blank. But a sheet of two newcomers then blanked the block of everyone who was not in it, and they missed an alert to their block, so it was undone. `a_sheet_of_newcomers_takes_nobodys_block_away` guards against that.

**The untried cure** is to give everyone a copy, blanks included, as soon as two headings share a group.

**Test.** `a_blank_takes_no_value_from_another_column_of_the_same_groups`, which is expected to fail.
