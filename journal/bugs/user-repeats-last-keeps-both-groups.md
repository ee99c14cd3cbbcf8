# The row that lost kept its group

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** With `--repeats last`, a member who had moved got her new flat and both buildings' groups.

**Cause.** Groups of repeated rows were always joined.

**Fix.** With `--repeats`, each column's groups are the winning row's, and a blank gives way as it does for fields (`import/repeats.rs`).

**Rejected.** The same for rows that differ only under `Groups` or `Tags`. Exports write one row for each group, and settling one person's conflict would have taken groups from everyone.

**Cost.** None known.

**Tests.** `a_row_that_loses_gives_no_group_where_the_winner_has_one`.
