# With every follower down and two replicas frozen, a phone in ten was late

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

None reaches zero, and with the last a phone that reaches nobody dials too often for its own test. The waits also protect relays that [have all just restarted](late-after-all-restart.md), which we did not measure again.

**Fix.** Once a page is 4 s late and dials are being refused, the phone dials up to three replicas out of turn, 1.5 s apart. The city's four runs in which all 48 relays restart decide when it must stop.

| It stops | Late: two frozen; one frozen and one dead; two dead | All relays restart |
| --- | --- | --- |
| Never | 0; not run; not run | Both tests fail |
| When a relay says that it is busy, and it does not wait after a refusal | 0; 0; 0 | One page of over 100,000 is late in one run |
| **When any replica has failed** | 0; 12; 21 | None is late |

The restart has so little room that the last two rows may differ only by chance there.

That left phones late beside [dead replicas](dead-replicas.md), which was mended later.

**Tests.** `so_they_do_while_two_are_frozen` in the phone's `simulation/late.rs`.
