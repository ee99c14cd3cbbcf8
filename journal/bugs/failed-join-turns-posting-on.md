# A join or leave that failed still changed the phone's settings

**Found by** a model that tested the command-line clients.

**How it shows.** A member carries her codes by hand. She runs `lantern member join --by-relay` or `leave --by-relay`, and the command fails. Her phone posts its later codes to relays all the same. A choice of reads such as `--light-reads` is kept in the same way.

**Cause.** The commands store those choices before they try to join or leave.

**Fix.** They are stored in the same write as the join or the leave, and not at all if that fails. The app's join had the same fault, and uses the same code.

**Test.** `a_join_or_leave_that_fails_changes_no_setting`, on real processes.
