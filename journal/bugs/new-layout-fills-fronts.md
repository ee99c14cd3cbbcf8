# A new layout filled the fronts

**Found by** a model testing crowds of phones.

**How it showed.** After `add-organizer`, fronts that were just over half full turned phones away, and alerts were late.

**Cause.** For up to 20 minutes each phone holds a sharing for both layouts, and both counted against one limit.

**Fix.** Only one layout has new pages, so only its sharings take the uplink. Fronts and partners now apply their limits to each layout, and twice those to all together. The limit on memory is still for all.

**Cost.** A relay can hold twice the shares: 720 MB of long shares at a city's default limit.

**Test.** `sharings_for_the_next_layout_leave_room_at_a_front_that_is_half_full`.
