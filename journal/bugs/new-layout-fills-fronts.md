# A new layout fills the fronts (open)

**Found by** a model testing crowds of phones.

**How it showed.** After `add-organizer`, fronts that were just over half full turned phones away, and alerts were late.

**Cause.** For up to 20 minutes each phone holds a sharing for both layouts, and both count against the limit.

**Open.** A sharing for a coming layout takes memory and no uplink, so fronts and partners should count the two apart, and the old one should end at the change. Not attempted.

**Test.** `sharings_for_the_next_layout_leave_room_at_a_front_that_is_half_full`, an expected failure.
