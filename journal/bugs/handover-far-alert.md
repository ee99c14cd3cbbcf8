# A successor sent next week's text now, as a correction of an alert that nobody had

**Found by** a model testing the fix of [an edit before the takeover](edit-before-takeover.md), whose refusal led her to it.

**How it showed.** Before any takeover was signed, an edit of a far-off alert was refused with the advice to cancel and correct. The cancelled alert then kept everyone in `may_have`, so the correction went at the takeover.

**Fix.** A device that no version lists is refused for that reason first, as in 0.4.0. At the takeover, an inherited alert that is due later loses its doubts whether it is open or not.

**Test.** `what_a_successor_cancels_and_is_due_after_the_takeover_has_reached_nobody`, which failed before the fix.
