# N94: a relay that restarted while a move was planned listened on the future ports

**Found by** a model testing the operator's tools.

**How it showed.** It dropped out an hour early, and `relay status` failed from the publishing on.

**Cause.** It took its entry from the newest version, in force or not, and only at its start.

**Fix.** It takes the entry that is in force. That alone would strand a volunteer who restarts a moment early, or from an old backup, so the program also starts itself again when its ports change.

**Cost.** None: that restart was the volunteer's job.

**Test.** `a_relay_listens_on_the_ports_that_are_in_force`.
