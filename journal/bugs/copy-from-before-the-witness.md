# A copy of the folder from before the upgrade escaped the witness

**Closed in 0.6.0,** with `early-copy-elsewhere`: [a store with no witness needs a review](../whole-store.md). What follows is the mend of 0.5.0.

**Found by** a model testing upgrades.

**How it showed.** The folder was copied under 0.4.0. After the upgrade she set a proxy, and cut a phone off while no relay answered. The copy was put back. It dialled every relay directly, asked for no review, and sent to that phone.

**Cause.** A [witness](copied-folder.md) is named by a random number in the store, and a store without one was trusted.

**Fix.** A store's first witness is named by a keyed hash that every copy can work out. A store that has no witness, and finds that one, needs a review and dials nobody.
The file is made after its name is stored, so a crash between the two asks for nothing. A restored store gets a random name, as before.

A first try had every start leave an empty file of such a name. A backup that was restored and started beside an original that had yet to start then put the original under review. An existing test caught that.

**What cannot be fixed.** On another computer, or with the witnesses' folder gone, such a copy looks just like a first upgrade. Only relays can tell on it there. The expected failure is `early-copy-elsewhere`.

**Cost.** Someone who goes back to her copy by 0.4.0, and upgrades again, is asked for a review.

**Test.** `a_copy_from_before_the_first_witness_is_taken_for_an_old_one`, which fails without the fix.
