# One address kept new subscribers out at the partners

**Found** by a model testing the guards of 0.6.0.

**How it showed.** One address took the three quarters of every front that it may. A member elsewhere then could not subscribe until it hung up.

**Cause.** A front keeps its last quarter for small networks. A partner kept its own for fronts that hold few, since it knows nothing of networks. That address had made every front a large one.

**Fix.** A partner keeps three sixteenths for small networks and one for small fronts. It first takes every share for a large network's. If it refuses a small network's, the front opens that again without closing it, and the phone hears nothing.
Relays of 0.6.0 need no new frame: as fronts they always close, and as partners they refuse twice.

**What lost.**

- A flag in every `Open` would tell partners something about each phone at all times. Now a partner learns it only while over three quarters full. Any kept room tells it that much, since only small networks' shares arrive then.
- A front cannot count each network's shares against its part of a partner, because it does not know that part.
- Ending one of the large network's subscriptions would cut off a carrier's phone while there is room.

**Cost.** One more round trip between replicas, at a partner that is nearly full.

**Tests.** `one_address_with_its_part_of_every_front_leaves_room_at_the_partners` and `a_small_network_reads_through_partners_that_refuse_a_large_one`.
