# Five ways to the next ballot's code, despite "keep" (two open)

**Found by** a model testing [kept values](../kept-values.md). In each, a vote is scheduled, and the next vote's codes are imported with `--keep-values`.

| Who got the next code | Cause | Fix |
| --- | --- | --- |
| Someone whom that list moves into the group | Only the audience before the change was held against it | The answer covers everyone, if the audience can still grow |
| Someone who had no code | A blank was always filled in | `keep` keeps the blank, so her text is held. `take_new` fills it in later |
| Everyone, after an edit spelt `{{ballot}}` as `{{Ballot}}` | The kept value stood beside the roster's field | It stands for every spelling |
| Someone who is new in that list: `newcomer-gets-next-value` | She has no number while the list is vetted, so no row can be kept for her | **Open,** and not tried. The alert could note the first number that it must take as blank |
| Everyone, in a correction: `correction-takes-next-value` | A correction is a new alert, and has today's values | **Open,** and not tried. It could be refused without `confirm` if its original keeps a value that it merges |

**Cost.** With `keep`, a scheduled alert to a group has a row for everyone whose value changes, and not only for the group.

**Tests** are in the agent's `merged.rs`: `whoever_the_next_list_moves_into_the_audience_keeps_her_value_or_her_blank`, `a_kept_value_stands_for_its_field_however_that_is_spelt`, and an expected failure for each open way.

A model testing these fixes found three more ways, which are open and have no test. `decide` keys by spelling, so a second `keep` after a respelling overrides the first. Nothing is kept for a person whom an edit names later. And `take_new` for the second ballot also fills the first one's kept blank.
So many holes suggest that an alert should note which version of a field it has, rather than keep copies by person.
