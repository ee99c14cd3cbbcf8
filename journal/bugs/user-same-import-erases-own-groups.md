# The same import command erased groups made by hand

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** `--groups Block`, typed a second time, took a landlord out of "Landlords". He got the alert that left that group out.

**Cause.** A column replaced only its own groups if its role was remembered, and all of a person's if it was named.

**Fix.** That difference is gone. Such a column replaces only the groups that it has given.

**Cost.** `--groups Block` no longer clears other groups.

**Left as it was.** A column headed `Groups`, `Tags` or the like is the whole list of her groups, as in Lantern's own export. It replaces those made by hand too, unless `--keep-groups` is given.

**Tests.** `the_same_command_again_replaces_only_the_groups_that_its_column_gave`.
