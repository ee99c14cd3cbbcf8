# Three slips with two columns of the same groups

**Found** by a model that tested [the fix for such columns](columns-share-groups.md), which brought the first two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Block` was retitled `Building`, and movers stayed in their old block | Copies under the old heading still held those groups | A new column takes over the copies of a heading that its sheet lacks. If they differ for anyone, the import asks |
| `Helps` was cleared by hand. She stayed in Elm, and counted as living there | Only a copy that named known groups moved her | She leaves the groups that a copy no longer names. A script that posts her with no version and no copies keeps them |
| The first `Helps` sheet had only outside volunteers, and the next took residents out of their blocks | A sheet of newcomers differs about nobody, so it was taken for `Block` | The roles remember such a heading, and the import asks when it first differs |

Asking at the first sheet was simpler, but would stop two lists of different people that only name their column differently.

**Cost.** The roles gain a list, which the step from 0.8.0 adds. Someone whom the first sheet with the new heading lacks keeps her copy under the old one, until it is cleared. [The first sheet's volunteers](first-helpers-count-as-residents.md) still count as residents.

**Tests.** The last ones in `crates/cli/tests/regressions/import/shared_groups.rs`.
