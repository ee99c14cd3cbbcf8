# A join seemed lost around a reboot of all relays (no bug)

**Found by** a model that ran random faults under load on 0.7.0. In two runs of three, one join had not reached its organizer after 144 and 195 s.

**Wrong guesses.** The phone's retry after ten minutes, a reply that waited for unread drops, and a fetch that hung on a dead connection.

**Trace.** A run with the same seed showed it again, and its record was kept. The phone had posted its reply, and the agent had it 13 s after the join, before the relays rebooted.
But 10 s after the join, the load had cut off a housemate on that same phone. So the answer was from a phone that was cut off after its slip was made, and the agent asked, as `cut_off_phone`.
The load then entered the barred code once a second, where the question says to hand over a new slip. The records of the first two runs were not kept, so they may have had another cause.

**What changed.** The load now does as the question says. The ten-minute retry was real, though not seen here, and [is gone](../drop.md#how-many-copies) for relays that are silent.

**Test.** `a_phone_that_was_cut_off_cannot_come_back_through_the_drop` already required this.
