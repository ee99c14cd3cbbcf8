# Spaces and leading zeros changed who got an alert

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** `SW1A1AA` was not `SW1A 1AA`, `01A` was not `1A`, and leaving out `Block A` still reached `BlockA`. The docs said that all matched.

**Cause.** Keys only shortened runs of spaces, and dropped zeros only from a value that was one number.

**Fix.** Keys of groups, fields and values drop spaces, and values drop each number's leading zeros. A space between two numbers stays, or `1 12` would get the alerts of `11 2`. A postcode such as `N1 9GU` is the exception. Zeros after a point, a comma or such a space stay too.

People's names and ids keep the old key, `name_key`, since stores hold its hashes for opt-outs and deputies. Format 13 rewrites the keys of headings and old names. Those that an alert keeps of its exceptions are rewritten as they are read.

**Cost.** Groups whose names differ only in spaces become one at the upgrade.

**Tests.** `spaces_and_leading_zeros_do_not_change_who_gets_an_alert`, `spaces_and_leading_zeros_count_only_where_they_change_a_number` and the migration's `headings_choices_and_old_names_with_spaces_are_still_found`.
