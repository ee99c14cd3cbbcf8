# Lin An passed for Li Nan

**Found by** a model testing the fix of [user-values-keep-spaces-and-zeros](user-values-keep-spaces-and-zeros.md). No release had it.

**How it showed.** A flat's tenant changed from one to the other. The import asked nothing, and the old phone got the new tenant's alert.

**Cause.** `group_key` had begun to drop spaces, and imports still compared people's names with it. `Roles::is_copy` also split such a key at a comma and a space, which it no longer had.

**Fix.** Those comparisons use `name_key`, which is the key that they had before.

**Cost.** None.

**Tests.** `names_that_differ_in_their_spaces_may_be_two_people` and `a_copy_has_the_spaces_of_her_name_and_may_list_several_groups`.
