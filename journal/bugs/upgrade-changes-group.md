# The upgrade erased a `Group` value, and showed a member the organizer's own groups

**Found by** a model testing upgrades.

**How it showed.** Someone had `Group=south` as a plain field. After the upgrade she had none, and an alert that was scheduled for `only Group=south` said "saved 1 of 1" without her.
Another had been put in a group by hand, and a scheduled `{{Group}}` showed her "north, suspected informers".

**Cause.** [The earlier fix](upgrade-erases-column.md) left one guess: a field went for everyone if half of its values were among their holders' groups. Its heading then stood for groups, and a plain `Group` took in every one that was made by hand.
Ids and names were counted by field and not by person, so one who had two spellings of a heading made up for one who had none.

**Fix.** A field goes only if, under every spelling, it is everyone's id, everyone's name, or everyone's only group. Nothing goes while an import is half applied.
Comparing only with the groups that the column gave is not enough, since a filter on a heading for groups also matches any group of that name.

The next import makes a kept field a heading for groups after all, which would have shown the same text. So `Group` now gives groups made by hand only to someone who has none from the column.
That much stays, so that `{{Group}}` follows a move to a new group. It also holds for someone whose cell is blank, as `docs/import.md` says.

**Closed in 0.6.0**, as [renamings.md](../renamings.md#group) tells. It was left open here. So a merge of `{{Group}}` shows someone whose cell is blank the groups that she was put in by hand. The expected failure is `blank-group-shows-labels`, on a real agent.
No fix was tried. Her row is the same as that of someone who was moved to a new group, whose `{{Group}}` must follow the move. Telling them apart needs each person's groups to say where they came from.

**Cost.** A roster with any group made by hand keeps `Group` as a plain field. As under 0.4.0, that follows no move until the next import, which counts those people as updated.

**Tests.** Three in `store/migrations/roles.rs`, which compare everyone's values before and after, and `a_plain_group_gives_those_made_by_hand_*`. All four fail without the fix.
Two tests in `console/identity.rs` had asserted that a differing `Group` is erased, and now assert that it is kept.
