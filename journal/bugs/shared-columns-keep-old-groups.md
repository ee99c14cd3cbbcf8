# Three slips with two columns of the same groups

**Found** by a model that tested [the fix for such columns](columns-share-groups.md), which brought the first two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Block` was retitled `Building`, and movers stayed in their old block | Copies under the old heading still held those groups | A new column takes over the copies of a heading that its sheet lacks. If they differ for anyone, the import asks |
| `Helps` was cleared by hand. She stayed in Elm, and counted as living there | Only a copy that named known groups moved her | She leaves the groups that a copy no longer names. A script that posts her with no copies keeps them |
| The first `Helps` sheet had only outside volunteers, and the next took residents out of their blocks | A sheet of newcomers differs about nobody, so it was taken for `Block` | The roles remember such a heading, and the import asks when it first differs |

Asking at the first sheet was simpler, but would stop two lists of different people that only name their column differently.

**What the first fix missed.** It took over the copies once, for the people in that sheet. Trying variants showed that these still ended in wrong groups:

- Someone whom that sheet lacked stayed in her old block when she moved later. So did everyone once the old heading came back.
- A second column that came after a retitling was parted from the old heading only, so the next `Building` sheet took helpers out of their groups.
- An edit that changed a copy and anything else about her groups left her in the copy's old group.

The roles now remember which headings are titles of one column. A copy under one title is her value under all, and holds no group against the others. Forgetting the old heading instead would have needed every copy rewritten, and would have broken drafts that merge it.

**Cost.** The roles gain two lists, which the step from 0.8.0 adds. A new heading is refused if its sheet lacks two columns that it could stand for, unless she keeps groups.

**Tests.** The last ones in `crates/cli/tests/regressions/import/shared_groups.rs`.
