# A device that has its place back sends to phones that its successor cut off

**Found by** reading the code for [a related bug](returned-device-tells-nobody.md). **Open**, as `returned-device-forgets-cut-offs`.

**How it shows.** A successor takes over from a backup, and replaces a member's lost phone. `fed recover --list-again` then lists the old device. Its next alert to all goes to the lost phone, whose keys open it.

**Cause.** The old device's roster is as stale as a backup's, but only a restore asks for a review.

**No fix was tried,** for lack of time. A return would have to hold alerts until she has reviewed the roster.

**Test.** `a_device_that_has_its_place_back_sends_nothing_to_a_phone_that_its_successor_cut_off`, an expected failure.
