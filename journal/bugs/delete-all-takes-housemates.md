# Open: "Delete all for Cara" takes alerts that were for Eli too

**Found by** a model that tested the app.

**How it shows.** Eli opens his link on Cara's phone and presses "Join as Cara". An alert to both is then listed once, for Cara, although the phone knows both names. "Delete all for Cara" says that nobody else's go, and takes it. Alerts to Eli alone stay.

**Cause.** His answer made them one person, so the phone folds his copy into hers and deletes the two together. The question goes by names, and treats them as two.

**What failed.** We first guessed that the two had one owner, and made an answer for each name. The test for that passed without the change, since their owners differ already.

**The cure, which is untried.** When a deletion is for one name, list a folded copy that bears another in its place.

**Test.** `crates/app/browser/slips.test.js` expects it.
