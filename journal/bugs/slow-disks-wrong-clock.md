# Relays' slow disks made a right clock wrong

**Found** by a model testing six replicas. With 2 s syncs on all six relays, a phone said that it was 12 to 18 s fast, and called itself current, in 3 runs of 5.

**Cause.** The phone took the time from pages alone. A shard that saves every page 18 s late sends exactly what a quick one sends to a clock that is 18 s fast.
Three earlier fixes each ruled out one source of lag: a stall, a cache, a minority. No rule about pages can rule out them all.

**Fix.** The replicas' own clocks decide. Every answer already had a `Date`, which is written after the phone has asked. So the time of asking, less that date, is a lower bound on the
phone's lead, and any delay only lowers it. A clock is fast only if that bound is over 2.5 s for most of the relays that were asked, and then by no more than their dates allow.
Dates can only shrink the error that pages show, so a relay with a wrong clock cannot make a right one wrong. The reader's deadlines are unchanged, and so is all that it sends.

A field in the head would have had milliseconds, but relays of 0.4.0 would lack it, and a second is fine enough.

**Cost.** Such a phone now says `CUT OFF`, which is true. So does one with a fast clock, if half of the relays that it asked are just as fast.

**Test.** `a_shard_that_saves_every_page_late_changes_nothing_that_a_phone_says_of_its_clock`, which said 18,200 ms without the fix.
