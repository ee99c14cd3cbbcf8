# A relay says that its disk has room, and it will fill

**Found by** a model testing the operator's tools.

**How it shows.** After a change to the light pace, `relay status` can say that a disk has room for all that retention keeps, although it will fill.

**Cause.** `disk_days` counts every page that is held as if it had today's size.

**Fix.** It goes by the bytes of the segments on that disk. They are measured once a minute at most, since anyone may ask for a status.

**Test.** `small_pages_of_the_last_pace_do_not_count_as_room_for_large_ones`. It now gives the estimate bytes in place of a count of pages. It asks the estimate itself, since a small disk needs a mount.
