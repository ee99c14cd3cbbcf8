# With every follower down and two replicas frozen, a phone in ten is late (open)

**Found by** a model testing the 10 s on real processes. It is in 0.4.0 too.

**How it shows.** Of 48 relays, a shard's 42 followers are dead and two of its six replicas are paused. 28 of 400 phones had an alert late, by up to 12 s, although a majority ran. With no replica paused, none was late.

**Cause.** A paused relay's machine still takes the connection, which looks like a relay that is busy with handshakes, so the dial gets 2.5 s or more to itself. Every second dial goes to a follower, whose refusals lengthen the pause between dials.

**Attempts, all undone.** Late phones of 400 in the simulation:

| Change | Late |
| --- | --- |
| None | 44 |
| No longer wait beside a second dial | 44 |
| Dial only replicas while no feed answers | 27 |
| Both, and at most 0.7 s between failed dials | 20 |
| All three, and 1 s for a handshake | 17 |

None reaches zero, and with the last a phone that reaches nobody dials too often for its own test. The waits also protect relays that [have all just restarted](bug-late-after-all-restart.md), which we did not measure again.
What is left to try is to dial the replicas side by side sooner.

**Test.** `so_they_do_while_two_are_frozen` in the phone's `simulation/late.rs` is expected to fail, and its control passes.
