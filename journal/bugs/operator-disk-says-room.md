# A relay says that its disk has room, and it will fill (open)

**Found by** a model testing the operator's tools.

**How it shows.** After a change to the light pace, `relay status` can say that a disk has room for all that retention keeps, although it will fill.

**Cause.** `disk_days` counts every page that is held as if it had today's size. A fix needs the bytes that the logs take.

**Not attempted.** There was no time for a fix.

**Test.** `small_pages_of_the_last_pace_do_not_count_as_room_for_large_ones` is expected to fail. It asks the estimate itself, since a small disk needs a mount.
