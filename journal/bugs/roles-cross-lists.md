# One small list changed what every other list meant

**Found** by a model testing the fixes for [N22](import-forgets-roles.md) and [N25](copies-drift.md), before they were released.

**How it showed.** After a sign-up sheet keyed by Email, a change of groups erased someone's Email and Block. The usual list was then keyed by Email too, so everyone came twice and opt-outs were missed. A remembered `--groups Block` cleared all other groups, and a remembered `--skip Status` hid "Unsubscribed".

**Cause.** One record for each heading did two jobs: how to read the next file, and what the heading gives for everyone on the roster. Any file overwrote it, and any stored value under such a heading was taken for a stale copy.

**Fix.** The two are apart.

- Choices belong to a list, known by its headings (`roster/choices.rs`). A new list borrowed them, which [was a mistake](borrowed-skip.md).
- A heading stands for the id or the name only if nobody outside the file says otherwise (`import/others.rs`). If one stops doing so, they keep what it gave as a field.
- An edit drops a value only if it was a true copy.
- The id column is checked against the roster on 200 rows, and every other column with it. One known id used to be enough.

One record with a hash of its list's headings was tried on paper: two lists then undo each other's choices at every import.

**Cost.** An import reads the roster once more if one of those headings is also a field. While one person outside the file has a value that differs, the others keep copies too, which follow their edits. The row of roles changed its form within store format 6, which no release has written.

**Tests.** `a_small_list_does_not_change_what_the_main_one_means` and the four after it, and `a_value_that_is_no_copy_outlasts_every_edit`. They were written with the fix; the tester's scripts for the same cases failed before it.
