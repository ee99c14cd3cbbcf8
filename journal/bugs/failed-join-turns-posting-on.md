# Open: a join or leave that fails still changes the phone's settings

**Found by** a model that tested the command-line clients.

**How it shows.** A member carries her codes by hand. She runs `lantern member join --by-relay` or `leave --by-relay`, and the command fails. Her phone posts its later codes to relays all the same. A choice of reads such as `--light-reads` is kept in the same way.

**Cause.** The commands store those choices before they try to join or leave.

**Untried cure.** Store them in the same write as the join or the leave.

**Test.** None yet.
