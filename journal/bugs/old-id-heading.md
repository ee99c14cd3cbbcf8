# A heading that once gave ids stood for everyone's id

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** One neighbour came by `--id Flat`, and then the members by `ID`. `--only Flat=2` reached member 2, and `{{Flat}}` gave him his member number.

**Cause.** A heading stopped standing for the id only if the next file had it too.

**Fix.** When a file adds anyone, each other heading of ids that is not there only to tell people apart becomes a field, and those who were on the roster get a copy.
Always keeping a copy was set aside: a roster that is keyed by `Email` would then be asked about each list with a newcomer.

The next tester gave Cy his member number, and his copy under `Flat` followed his id. A copy now does that only while ids have come from one heading, or from one address to another (`nor_does_it_follow_her_to_an_id_of_the_other_kind`).

Those who were added or renumbered by hand still got a false flat, so the copy is now [made from the first list on](hand-added-gets-flat.md).

**Limit.** `Member no` and `Tenant ID` still both stand for the id once she has named each with `--id`. Whether they number people alike is her word.

**Test.** `a_heading_that_gave_ids_stands_for_nobodys_who_came_by_another`. The tester's script failed before the fix.
