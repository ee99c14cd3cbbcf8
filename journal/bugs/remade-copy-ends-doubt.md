# After a restore, a copy that went again to only some hid the others who had it

**Found by** the one simulated world, in seed 1650.

**How it showed.** A follower's agent passes a warning on, and is then restored from an earlier backup. It passes the warning on again, and she cancels that on its way. The desk's next correction reached only those whom the second copy reached. The others kept the old text, which they had from the lost computer.

**Cause.** `pass_on` sent to the rule's group only while the outbox knew of no holder. The thread remembered that a version was in doubt, but that decided only whether a correction went, and not to whom.

**Fix.** The thread also remembers that the restored outbox knew of no holder. While a text that is in doubt stands, the desk's corrections then go to the rule's group as well as to the known holders.

**Cost.** Such a correction also reaches people who have joined the group since, as a plain alert.

**Test.** `a_correction_reaches_those_who_had_a_copy_only_before_a_restore`.
