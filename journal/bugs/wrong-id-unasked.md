# The wrong column was taken for ids, with no question

**Found** by a model testing the [second fix](roles-cross-lists.md) for N22, before it was released.

**How it showed.** After one newcomer came by `--id Flat`, a sheet by flat was matched against member numbers, and Bo got Ana's arrears. A sign-up sheet that came first keyed the main list by Email. One person added by hand lost her `--id Flat`. In the console, touching any menu turned the check off.

**Cause.** The check looked for a column with more matches, on 200 rows, and took any id that exists for a match. Flats and member numbers are the same small numbers. The console sent its guess as her choice.

**Fix.** The burden is turned round (`import/id_column.rs`). Every row must be shown to be about whoever has its id, or about someone new, and any doubt asks for `--id`. A file that has a plain heading for ids beside the roster's odd one asks too. The console sends the id only if she chose it, and shows a doubted column as undecided.

Asking at every first import onto people added by hand was rejected, since that is how most rosters begin. A plain heading goes ahead there, unless a name comes again or only a bare number matches.

**Not covered.** The roster does not record where each id came from. Someone added by hand is taken to have an id of the roster's kind, and a row with a new id and no name or address in common cannot be told from a stranger's.

**Cost.** A sign-up sheet by Email onto a roster of numbers needs `--id Email` once, so two of the tester's earlier scripts pass only in copies that give it. An import with no `--id` reads the file's people once more, and the roster too if it has newcomers.

**Tests.** The last four in `processes/console/other_lists.rs`, the seeded `after_any_lists_an_import_asks_or_gives_everyone_her_own`, and "a choice for another column does not answer which has the ids" in `importing.test.js`.
