# One address keeps new subscribers out at the partners (open)

**Found** by a model testing the guards of 0.6.0.

**How it shows.** One address takes the three quarters of every front that it may. A member elsewhere then cannot subscribe until it hangs up.

**Cause.** A front keeps its last quarter for small networks. A partner keeps its own for fronts that hold few, since it knows nothing of networks. That address has made every front a large one.

**Why it is open.** No fix was built. These were weighed:

- A front could count each network's shares at each partner. But it does not know its part of a partner, which depends on that relay's limit and on its other fronts.
- A front could end one of the large network's subscriptions when a partner refuses. It would take thousands before the partner took one more.
- `Open` could say whether the share is a small network's. That looks right, but needs a new frame on a link that has no versions, and tells partners something about the phone.

**Test.** `one_address_with_its_part_of_every_front_leaves_room_at_the_partners`, expected to fail.
