# A ballot went with the last vote's code

**Found by** a model that tested the console.

**How it showed.** The next vote's codes were imported, with one member missing and `#N/A` for another. The next ballot gave those two their earlier codes, and Send had no warning.

**Cause.** An import keeps what it cannot replace, and nothing recorded that the others' values had been renewed.

**Fix.** The import marks [such values as outdated](../outdated-values.md), and no alert takes them.

**Cost.** After a spreadsheet that changes half of the people's values and lacks the rest, an alert that merges the field is refused until theirs are changed or imported again.

**Tests.** The first four in `crates/cli/tests/processes/console/names.rs`.
