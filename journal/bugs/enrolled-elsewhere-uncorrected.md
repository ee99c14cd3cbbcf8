# Someone whom only another copy had enrolled got no correction

**Found by** a model, as a lead about a device that has its place back. Real processes showed it there, and after a plain restore too.

**How it showed.** Gus was on the roster with no phone. Another copy of the agent enrolled him, and sent him a scheduled alert that both copies had. He enrolled again with this one. Its correction left him out, and counted nobody as `uncorrected`.

**Cause.** Who may have an overdue alert was taken to be its audience, less those who are not enrolled here. But nobody can be enrolled again until the review, which settles that set.

**Fix.** The whole audience may have it, at a review and at a takeover. A store that only had a full disk still counts the enrolled alone.

**Cost.** Such an alert's `may_have` counts those of its audience who have no phone. One who first enrols before its correction gets that, with `[ORIGINAL MISSING]`.

**Limit.** He must be in the audience by the review or the takeover, and enrolled when the correction goes. Someone who is entered later [looks like any newcomer](handover-group-grew.md).

**Test.** `someone_whom_only_the_other_device_had_enrolled_gets_the_correction`.
