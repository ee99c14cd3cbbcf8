# Open: an old enrolment that a restore forgets gets no warning

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** A member enrolled after the backup was made, under a release before 0.6.0, and has had no notice since. After a restore of that backup she gets no alerts, and her phone does not say so.

**Cause.** A restored agent marks its restore in public pages. A phone needs a key to read that mark, and notices have carried the key only since 0.6.0.

**Untried cure.** Sign a mark that any phone can check with the organizer's listed key. That would show everyone that she has restored. The review could also warn of this whenever the backup is that old.

**Test.** `a_phone_whose_notices_are_older_than_marks_gets_alerts_or_a_warning_after_a_restore`, which is expected to fail.
