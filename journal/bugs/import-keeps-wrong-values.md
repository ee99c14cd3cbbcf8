# An import stored a rounded code, refused a real one, or left someone in her old block

**Found** by a model that tested imports, all in plain use.

| What happened | Cause | Fix |
| --- | --- | --- |
| She added ballot codes to Lantern's own export. Phones showed `4.47701E+11` and `#N/A` as their codes | Every cell of an exported row was taken as it stood | Only cells that the roster already has are. The [comparison for refusals](refusal-counts-as-consent.md) says which |
| A code changed from 202701000104 to 202701000110, and the old one was sent | One final zero made a near number count as rounded | A number counts as rounded only if it had over 15 digits, or keeps 8 at most |
| `#N/A` under `Committee` kept someone in the block that she had left, so she got its eviction alert | Groups were taken away only if every column of groups could be read | Each column that is read replaces the groups that it gave |

**Cost.** An older export no longer puts back a value such as `NULL` that has changed since.

**Tests.** `what_she_adds_to_an_export_is_checked_like_any_files_cells`, and the one after it. [Two columns with the same groups](columns-share-groups.md) were mended later.
