# Correcting an alert that waited after a handover went to today's group

**Found by** a model testing the handover's fixes.

**How it showed.** The old device had sent it. Someone who had since left the group kept the wrong text, and someone who had joined got the correction.

**Cause.** A correction of a scheduled alert takes its place and its audience, on the belief that nobody has it.

**Fix.** It is refused as an edit is, with the advice to cancel first. The correction then goes to those who may have it. The tester's script now stops at that refusal, and its control, which cancels first, is the way to go on.

**Test.** `a_waiting_alert_is_corrected_for_those_who_may_have_it_and_not_for_todays_group`, which failed before the fix.
