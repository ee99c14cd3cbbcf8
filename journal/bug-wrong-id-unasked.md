# The wrong column is taken for ids, with no question

**Found** by a model testing the fixes to import. Its first two cases are worse than 0.4.0. **It is open.**

**How it shows.** After one newcomer by `--id Flat`, a sheet by flat is matched against member numbers. After a sign-up sheet by address, the main list is keyed by address. With one person added by hand, a chosen id column is lost when a heading changes. The console sends a guessed id as her choice once she touches any menu.

**Cause.** `import/headings.rs` ranks a heading that holds the ids of only some above the usual one, and `import/others.rs` counts any id that exists as a match.

**Fix.** None has been tried. Only the first case has a test.

**Test.** `one_newcomers_id_column_does_not_become_everyones` is expected to fail.
