# A mover stayed in her old block

**Found by** a model testing the fix of [user-same-import-erases-own-groups](user-same-import-erases-own-groups.md). No release had it.

**How it showed.** After `--groups Block` and then `--groups "New block"`, she was in both blocks and got the old one's alerts.

**Cause.** A column replaced only the groups that it had given, and a new one has given none.

**Fix.** The import stops if a new column gives her a group while she keeps one that no column of the file speaks of (`movers.rs`). `--keep-groups` or `--replace-groups` answers. A known column asks too, if the group that she keeps is from another heading with which it has a group in common. Otherwise the second list of movers would go wrong.

**Cost.** One question for a column that only adds, such as `Committee`. `--replace-groups` also takes listed people out of groups made by hand, as `--groups` did in 0.6.0.

**Tests.** `groups_under_a_new_heading_are_added_or_replace_hers_as_the_organizer_says`.

It left [second-movers-stay](second-movers-stay.md).
