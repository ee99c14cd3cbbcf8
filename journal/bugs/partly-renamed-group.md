# No warning came when a scheduled alert's group was renamed for all but one

**Closed in 0.6.0**, where [the organizer is asked](../renamings.md) and the guessing described here is gone.

**Found by** a model testing the console and imports.

**How it showed.** An import renamed a group and a language for 20 people, and left one who had been added by hand. A scheduled alert went to him alone, and another gave the 20 the wrong text. Release 0.4.0 does the same.

**Cause.** The promised warning came only when nobody had the name.

**Fix.** A scheduled alert notes who has each group and value that it is for. The name is `missing`, which gives the warning, once more of them have lost it than now have it. The alert still goes by the name, as it does when a group is renamed for all.

**Not taken.** Looking for the group's heir, as for groups that are left out: that is a guess, and more candidates would change whom those keep out. Comparing with the forecast of recipients: each import renews that, so the warning would end at the next.

**Cost.** A bitmap for each such name in a scheduled alert's row. The store has format 11 for it: without that step, earlier releases' alerts read as damaged, which the `stored` tests showed. A group that really loses most of its people gives the warning too. One that is renamed for half or fewer gives none.

**Test.** `renaming_a_group_or_a_value_for_all_but_a_few_gives_a_warning`.

**Gaps in that fix**, which a model testing it found. `worker/tests/dwindled.rs` has their tests.

| Gap | Fix |
| --- | --- |
| A filter's values counted together, so one of two could be renamed unnoticed | Each counts by itself. Whoever moves to another of them has lost nothing, and likewise among an alert's groups or its texts |
| An edit of the text alone cleared the warning | An edit keeps the bearers of each name that it keeps. So the warning for a group that really shrank lasts until the alert goes or is written anew |
| An alert from an earlier release had no bearers | The first start notes them. A renaming before the upgrade stays unnoticed |
| The warning said that nobody had the name | It says that some or all no longer have it |
| The first row's fix hid the renaming of a group with a text of its own, if its people were also in a later text's group | Only an earlier text, or one that she gets by a value that she has gained, makes it no loss |
