# A device that had its place back told no phone

**Found by** a model testing the operator's tools.

**How it showed.** A successor took over from a backup and enrolled a member. `fed recover --list-again` then listed the old device. That member got nothing, and her phone said "enrolled". So did one whom the old device went on to remove.

**Cause.** Only a review made the roster's serials go back. A returned device has none, so it sent no mark, and its notices ranked below the successor's for ever.

**Fix.** Noting the return also does that, in the same commit.

**Cost.** One notice to every member, as after a restore. That is paid even if the other device's listing never took effect.

**Since then** a return [asks for a review](returned-device-forgets-cut-offs.md), which does the same.

**Test.** `a_device_that_has_its_place_back_tells_phones_once_as_after_a_restore`.
