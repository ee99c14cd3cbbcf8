# Open: a restored agent passes on the correction of an alert that she had stopped

**Found by** reading the rules for a restored follower.

**How it shows.** She drops a desk's alert, or cancels its copy before anyone has it. The desk corrects it, and her agent is restored from a backup that has neither. The correction goes to her rule's group, where it would have waited for her.

**Cause.** The restored store is the same whether she stopped the alert or it went. If it went, her members have a wrong text, and the correction must not wait. No rule that reads only the store and the desk's pages is right in both cases, and the agent takes the one in which members are safer.

**Untried cures.** Phones could be told to show a version only if they hold an earlier one, which needs a new format. A backup could follow each drop, but its time would show the backup's host that an alert had come.

**Test.** `a_correction_of_what_she_cancelled_after_the_backup_does_not_go`, which is expected to fail.
