# A second list of movers left them in their old group

**Found by** a model testing the fix of [mover-stays-in-old-block](mover-stays-in-old-block.md). No release had it.

**How it showed.** The second list under `New block` asked nothing if its movers went to a new group, or if the roster came from a `Groups` column. They got their old block's alerts.

**Cause.** A known heading was doubted only if it had a group in common with another. Her earlier answer was not kept.

**Fix.** The roles remember the headings that came beside groups which their file did not speak of (`may_move`). Such a heading asks until she has answered `--keep-groups`. The upgrade marks 0.6.0's headings of groups, unless one list had them all.

**Cost.** Every list of movers needs `--replace-groups`, which is not remembered because it also takes away groups made by hand.

**Tests.** `a_second_list_of_movers_to_a_new_group_asks_or_moves_them`, `a_heading_is_asked_about_until_she_has_said_that_it_adds`.
