# A correction that a restore lost outranks the desk's (open)

**Found by** the one simulated world, in seeds 1073, 1711 and 1805.

**How it shows.** The desk writes a correction. Before a follower's agent has passed that on, she corrects her copy herself. Her computer is then lost, and the backup has neither. The restored agent passes the desk's correction on, and phones that did not have it yet mark it as corrected by hers.

**Cause.** A copy has the desk's revision, raised above that of every version in her outbox. Revisions follow the time of writing, so hers is higher, and the restored outbox has no trace of it.

**Why it is open.** Nothing has been tried. A copy that is made after a restore could rank by the time of the review. But the restored agent cannot tell this case from one in which she corrected the desk's newest text, and there her correction must stand. Hers would have to name the copy in `outranks`, and that needs checking for every copy.

**Test.** `a_desks_correction_takes_the_place_of_hers_that_a_restore_has_lost`, an expected failure.
