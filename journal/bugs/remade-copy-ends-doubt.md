# After a restore, a copy that goes again to only some hides the others who have it (open)

**Found by** the one simulated world, in seed 1650.

**How it shows.** A follower's agent passes a warning on, and is then restored from an earlier backup. It passes the warning on again, and she cancels that on its way. The desk's next correction reaches only those whom the second copy reached. The others keep the old text, which they had from the lost computer.

**Cause.** `pass_on` sends to the rule's group only while the outbox knows of no holder. The thread remembers that a version is in doubt, but that decides only whether a correction goes, and not to whom.

**Why it is open.** Nothing has been tried. While a version is in doubt, a correction could go to the rule's group as well as to the known holders. It would then also reach people who have joined the group since.

**Test.** `a_correction_reaches_those_who_had_a_copy_only_before_a_restore`, an expected failure.
