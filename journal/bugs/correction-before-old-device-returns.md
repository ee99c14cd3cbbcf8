# A successor's correction went as a plain alert after the old device had come back

**Closed** after 0.5.0: [an alert keeps one id, and a replaced device never returns](../revisions.md). What follows is from before that.

**Found by** a model trying to fix [`edit-before-old-device-returns`](late-publishing-in-a-handover.md), on the worker's test bench. It was not run on real processes.

**How it showed.** After the takeover she corrected a kept alert that was still scheduled. The old device got its place back over that alert's time. After the next takeover her correction went, but did not mark the old text.

**Cause.** What a correction marks is settled when it starts. It started at the first receipt after its time, before the takeover had settled who may have the original.

**Fix.** A correction that she wrote waits while any version of its series is unsettled, and the takeover releases it.

**Cost.** It starts one step after the receipt that shows the takeover. It could not have gone before that receipt.

**Test.** `a_correction_marks_the_text_that_the_old_device_sent_after_she_had_replaced_it`.
