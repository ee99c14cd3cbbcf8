# `dropped` counted someone who had a newer correction

**Found by** a model testing the agent.

**How it showed.** `org sent` said that she was removed or cut off, and she still had her phone.

**Cause.** It counted all who were named and were no recipients at the start.

**Fix.** It counts those who have no phone.

**Cost.** None.

**Test.** `someone_who_has_a_newer_correction_does_not_count_as_dropped`.
