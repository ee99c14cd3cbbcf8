# Open: a repeat can call a recipient unknown

**Found by** the model that fixed the simpler case, as what that fix leaves.

**How it shows.** A keyed alert names a member and an id that nobody has. The member gets it and is then removed. A repeat with the same key lists both ids as unknown, while the first answer listed one.

**Cause.** The first answer is not stored. A repeat counts the recipients who have gone, and drops the list of unknown ids if they account for all of it. Otherwise it cannot tell which id was whose.

**Untried cure.** Store with the alert which positions in its list were unknown. That keeps no id, but changes the alert's row.

**Test.** `a_repeat_tells_an_id_that_was_never_known_from_a_recipient_who_has_been_removed`, which is expected to fail.
