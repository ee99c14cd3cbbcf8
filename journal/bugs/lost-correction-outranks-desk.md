# A correction that a restore lost outranked the desk's

**Found by** the one simulated world, in seeds 1073, 1711 and 1805.

**How it showed.** The desk writes a correction. Before a follower's agent has passed that on, she corrects her copy herself. Her computer is then lost, and the backup has neither. The restored agent passed the desk's correction on, and phones marked it as corrected by hers.

**Cause.** A copy had the desk's revision, raised above that of every version in her outbox. Revisions follow the time of writing, so hers was higher, and the restored outbox had no trace of it.

**Fix.** After a restore, the copy of any correction adds the time of the review to the desk's revision. A lost correction of hers had added less than that to an earlier one. The desk's versions keep their order, through any number of restores.
She may instead have corrected the desk's newest text, and then hers must stand. So her corrections name the copies before them in `outranks`.
A raised copy would also outrank the lost computer's copy of a later version. So a correction that was published before the review waits until the backlog is read, even if she approves it.

**Not chosen.** Counting her corrections in seconds would keep them below most of the desk's, but two of her own around a restore could then swap places. Raising only the alerts that began before the restore depends on which pages each restore reads, so a later version could be raised by less.

**Cost.** Her corrections of a desk's alert take two bytes for each copy. A member can work out from two versions about when her organizer last restored.
A phone of 0.8.0 can [show a raised copy a second time](raised-copy-shows-again.md), if the member's language has changed since the backup.

**Tests.** `a_desks_correction_takes_the_place_of_hers_that_a_restore_has_lost`, `her_lost_correction_of_the_desks_newest_text_stands_when_that_is_copied_again` and `a_restored_agent_passes_on_no_earlier_correction_while_a_later_may_lie_unread`.
The follower's lives demanded one revision for each version. After a restore they now demand of a correction what phones go by: its id, its wording and its revision's last byte.
