# After a partial import, `{{Group}}` showed a member the organizer's label

**Found by** a model testing upgrades.

**How it showed.** Someone was in the group south, and had `Group=south` as a field that [the upgrade kept](upgrade-changes-group.md). A list that named only north was imported, and she was then given a label. Her field was erased, and her phone showed "south, suspected informers".

**Cause.** `Group` gives all groups made by hand to someone who has none from the column. Her field matched those, so it counted as a copy, and the next edit dropped it.

**Fix.** A stored value counts as a copy of her groups only if the column gave one of them. Otherwise it stays her own, as under any other heading.

**Cost.** That field follows no move until she is imported again.

**Test.** `a_list_that_lacks_her_group_does_not_make_a_label_her_group`, which fails without the fix.
