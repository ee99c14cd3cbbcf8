# Open: a correction misses someone whom only the other copy had in the audience

It is what remains of [handover-group-grew](handover-group-grew.md) and [restore-group-grew](restore-group-grew.md).

**How it shows.** An alert is scheduled for a group, and a backup is made. Bo joins the group, and gets the alert. She restores, and does not enter that change again. Her correction for "those who got it" leaves him with the wrong text.

**Why the agent cannot tell.** Its store and the relays hold the same bits whether Bo joined or not. In one history he must get the correction, and in the other he must not learn of the alert.

| Option, on paper | Why not |
| --- | --- |
| Send it to everyone, for phones to show only beside its original | Anyone with an altered phone reads a text that was not for her |
| The same, sealed under a key that follows from the original | Sound, but a new kind of message. Every member would learn that a correction went, and one to three people would cost as much as an alert to all |
| Leave each alert's recipients with the relays, sealed | Its size or timing must not follow real traffic, so each stamp would be as large as the roster |

**What she can do.** Enter her latest list before confirming, as the review says, or give the correction an audience of its own.

**Test.** `a_correction_reaches_someone_whom_only_the_other_copy_had_in_the_audience`, which is expected to fail.
