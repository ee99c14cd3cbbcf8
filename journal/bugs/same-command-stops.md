# Last month's command stopped at this month's list

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** `--groups Block` imported `ID,Group,Block,Jan`, and asked about `Group` in `ID,Group,Block,Feb`. So did `--name Tenant` beside a `Name`.

**Cause.** Her own choice in January made `Block` contested, so the same option passed for an answer to a question, which says nothing of the other column.

**Fix.** There is no question if the latest list with those headings gave the named columns this role, and left the other a field.
Going by any earlier choice of it as a field was set aside: none is recorded for a column of names, and she may since have made it groups or left it out.

**Tests.** `the_same_options_import_next_months_list`, `fewer_options_than_last_month_are_a_question`.
