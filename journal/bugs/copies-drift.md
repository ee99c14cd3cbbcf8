# N25: copies of the id, the name and the groups drifted

**Found by** a model testing imports, and one testing the console.

**How it showed.** Someone who was moved got her old group's text, and edits to "First name" changed no name and asked nothing.

**Cause.** Those columns were kept as fields too.

**Fix.** Their headings are now views (`roster/roles.rs`), which merges and filters look through. Name parts stay fields, since no rule takes a name apart, and one function keeps them in step for every way in. A view of all her groups was rejected, because `{{Block}}` would then list her committees: each heading keeps the groups that it has given.

Store format 6 deletes the old copies, where they are [surely copies](upgrade-erases-column.md). A column of groups under an unusual heading cannot be told from a field, and stays one until she next imports it as groups. Programs no longer see the copies in `fields`.

**Test.** `headings_for_the_id_the_name_and_groups_follow_every_edit`, `a_name_that_is_edited_in_an_export_is_asked_about`, `of_the_fields_that_0_4_0_stored_only_true_copies_go`, and `importing.test.js`, which reads the phones.
