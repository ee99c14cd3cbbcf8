# With a committee, an agent waits after a crash (closed)

**Found by** a model timing an urgent alert after a crash: 13.3 s, for 3.5 s before [offers stopped waiting for the disk](stalled-disk.md). A rota, which is the default, has no wait.

**Cause.** Two offers for one round show which columns are real. So after a crash she sits out every round that her clock would have let her answer, which takes 10 to 12 s, however long ago the crash was.

**Why her files cannot settle it.** Take two runs that are the same up to some write of the lease.

1. She crashes then, and starts an hour later.
2. Her disk stalls then. She offers for another hour, crashes, and starts at once.

Both starts find the same files and the same clock, so they act alike. In the second she has answered the current round, and must wait. So she waits in the first too.
The second run can be ruled out only by having offers stop when the disk does. Relays see that, and a surge can cause it, which is the worse bug.

| Option | Result |
| --- | --- |
| Tried: trust a lease that can be read | This bug's test passes. `a_crash_rules_out_what_a_stalled_disk_may_have_missed_*` fails: nothing is ruled out, where she may have answered up to round 106 |
| On paper: trust the first invite, or ask the relays | They are whom the wait guards against. A leader could name slower helpers for a round that she has answered |
| On paper: note the machine's boot in the lease | It would spare the wait after a power cut, and not after a crash of the process. It needs a new format and code for each system |

**Closed on a rota.** There she still sat out the lease, up to 10 s after the crash, which could cost a turn of a minute, or three pages at the light pace. The lease guarded nothing there: a restart signs every column
under a new salt, so two offers for one round are independent random bytes. It now binds only a committee's invites. The test is `after_a_crash_she_answers_a_rotas_first_invite_whatever_her_lease_says`.

**Closed** when the committee was removed. `after_a_start_she_answers_the_first_invite` tests the same on a rota.
