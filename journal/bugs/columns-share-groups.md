# Two columns that give the same groups were confused

**Found** by models that tested imports, with a `Block` and a `Helps in` that both name blocks.

- A blank `Block` took the other column's value, in an audience and in a merged text.
- If the two came in separate sheets, `Block` read as both, and importing one again took her out of the other's group.
- An error under `Helps in` kept someone in the block that she had left, if anyone helped there.

**Cause.** The roster knew which groups a column had given anyone, and not which it gave her. Only people in a sheet that had both columns got a copy of each, and a blank stored none.

| Option | Result |
| --- | --- |
| A heading never falls back on a group that another gives too | Built and undone. A sheet of two newcomers blanked the block of everyone who was not in it |
| Give everyone a copy, blanks included, once two headings share a group | Judged by reading. A sheet of two rows would rewrite the whole roster, and someone added by hand would still have no block |
| A group stays with the heading that gave it first, unless her copy under another names it | Chosen. Only the listed people change |

**Fix.** Both columns keep copies, in one sheet or in two. A column replaces only what she has by it. A copy may list several groups, and follows renamings and edits by hand.

A second sheet looks just like the first under a new heading, and copies would then keep every mover in her old block. So it counts as a second column with `--keep-groups`, and as the same column if it agrees about everyone on the roster. Otherwise the import asks, once.

**Cost.** That question. A second column whose first sheet agrees about everyone is taken for the first unless she keeps groups. Two such sheets that 0.8.0 imported stay confused until one sheet has both columns, since the store does not say which gave what.

With 600,000 rows, in a development build that ran beside the unchanged one, processor time changed as follows.

| List | First import | The same again |
| --- | --- | --- |
| No shared groups, two runs | 0.98 and 0.93 times | 1.09 times, and 0.99 once a needless pass was removed |
| Two columns of the same groups, one run | 1.04 times | 1.33 times, or 58 s against 44 s |

**Tests.** `crates/cli/tests/regressions/import/shared_groups.rs`.
