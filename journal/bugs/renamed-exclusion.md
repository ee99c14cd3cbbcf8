# K4: a left-out group that was renamed let its new members in

**Closed in 0.6.0**, where [the organizer is asked](../renamings.md) and the guessing described here is gone.

**Found by** the project's own review, and shown by a model testing the whole system. A model testing the clients found the same for a field.

**How it showed.** A scheduled alert left out the landlords. They became "owners" and gained a member, who got it. One for those who were blank under "Paid" went to everyone once that was "Paid on".

**Cause.** A group is only a name that people have, so a rename is not an event. The alert kept only who was left out when it was accepted.

**Fix.** It also keeps the names of all groups, and the members of those that it leaves out or that could be taken for them. When one is gone, a new name that has at least half of its members,
and is more like it than like any other that has gone, is left out too (`outbox/heirs.rs`). A filter on a field that is gone passes only those who passed before.

That first applied only once nobody had the old name, and a model testing a record of requests found that one straggler let all the others in. While the old name lasts, a new one is now its heir if it has over half of the
former members, or is at least half made of those who have left.

The same model found the same for a field. An alert now keeps the fields' names, and who failed a filter that passes blanks (format 10). Once there is a new field, those do not pass as blank.

Both rules first guessed too freely, and in silence: a model testing the agent had a whole new building left out after an election, and a bounced payment missed because someone else had gained a field. A group's heir now needs both
conditions, or only leavers. A field's must be the person's own, and nobody may have both. Either shows in `missing`. A renamed group that keeps a straggler and more than doubles cannot be told from that election, and is let in.
One who leaves it for a new group of her own cannot be told from a renaming that has just begun, and stays out (seed 30790 of the organizer's life).

**Cost.** This is an inference, and it errs toward leaving out. The status still warns that the alert names what is gone. A group that is merged into one that existed keeps out only its own earlier members.

**Tests.** `worker/tests/whole.rs`: `a_group_is_left_out_under_a_later_name_*`, `renaming_a_field_makes_nobody_blank`, `a_field_that_is_renamed_for_some_*`.
