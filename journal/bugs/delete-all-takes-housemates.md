# "Delete all for Cara" took alerts that were for Eli too

**Found by** a model that tested the app.

**How it shows.** Eli opens his link on Cara's phone and presses "Join as Cara". An alert to both is then listed once, for Cara, although the phone knows both names. "Delete all for Cara" says that nobody else's go, and takes it. Alerts to Eli alone stay.

**Cause.** His answer made them one person, so the phone folds his copy into hers and deletes the two together. The question goes by names, and treats them as two.

**What failed.** We first guessed that the two had one owner, and made an answer for each name. The test for that passed without the change, since their owners differ already.

**Fix.** When a deletion is for one name, a folded copy that bears another is listed in its original's place. That holds for `lantern member delete --all --enrolment N` too. Deleting one alert, or everybody's, still takes the copy.

**Tests.** `deleting_all_for_her_lists_the_copies_that_came_under_his_name`, and a step of `crates/app/browser/slips.test.js`.
