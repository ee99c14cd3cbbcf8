# A new tenant was left out of the block that he was given

**Found** by a model that tested [the fix for cleared copies](shared-columns-keep-old-groups.md), which brought it.

**How it showed.** The roster had `Block` and `Helps`. A flat passed to someone new, who was put in Oak like its earlier holder. He ended in no group, and missed Oak's alerts. Posted without a version, he inherited her `Helps`. A script that posted a version, her groups and only its own fields also took her out of those groups.

**Cause.** His details were compared with the earlier holder's, so her copies counted as cleared or as kept. And a version was taken to mean that whatever was left out had been cleared on purpose.

**Fix.** Someone new is compared with nobody, as far as groups go. A copy is cleared only by a blank, or by naming it in `cleared`, as the command and the console now do. They could not send a blank instead, since a plain field that is blank is stored so.

The same model found two more slips in edits by hand. `Block=Pine`, for a block that nobody had yet, took her out of Oak and did not put her in Pine. Clearing a retitled column did nothing while her copy was under its old title. A value that replaces her groups now names groups, known or not, and clearing one title clears them all.

**Cost.** An entry of `POST /people` has one more optional key.

**Tests.** `someone_new_has_just_the_groups_that_he_is_given`, and the two after it.
