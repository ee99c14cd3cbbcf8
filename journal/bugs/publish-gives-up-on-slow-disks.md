# `fed publish` gave up on relays whose disks were only slow

**Found by** a model that read the changes to tests. Their set-up had been made to repeat the command.

**Cause.** A relay answers once the version is on its disk, and the command waited 4 s, as for a status.

**Fix.** It waits up to 60 s for relays that have just answered its survey. All are sent the version at once, so a slow one delays only the command's end. The tests publish once again.

**Test.** `a_revocation_is_published_although_the_relays_disks_are_slow`.
