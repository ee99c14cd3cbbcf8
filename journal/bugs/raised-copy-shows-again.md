# After a restore, a desk's old correction was shown again and replaced a later one

**Found** by a model that tested [the fix for lost corrections](lost-correction-outranks-desk.md), which brought it.

**How it showed.** A member's language was changed after the follower's backup. She got the desk's correction, and then her organizer's own. After a restore the desk's came again in her former language, and stood.

**Cause.** The restored agent raises the copy's revision. A phone took a known id with another revision and other words for a new version.

**Fix.** For an alert that is passed on, the id and the revision's last byte decide, as they do for a deleted one. Raising keeps that byte. Leaving earlier corrections unraised would have brought the older bug back.

**Cost.** Phones of 0.8.0 still show it twice. Two different versions whose ids collide are taken for one in one case of 256.

**Tests.** `a_copy_that_a_restored_agent_sends_again_in_another_language_is_a_repeat` for the phone, and `a_correction_that_is_copied_again_in_another_language_keeps_what_phones_know_it_by` for the agent.
