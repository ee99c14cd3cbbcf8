# A repeat could call a recipient unknown

**Found by** the model that fixed the simpler case, as what that fix left.

**How it showed.** A keyed alert names a member and an id that nobody has. The member gets it and is then removed. A repeat with the same key listed both ids as unknown, while the first answer listed one.

**Cause.** The first answer was not stored, so a repeat could not tell which id was whose.

**Fix.** A keyed alert or an edit keeps which places in its list were unknown, in a row that is erased with it. That holds no id. Alerts that release 0.8.0 accepted have no such row, and are answered as before.

**Test.** `a_repeat_tells_an_id_that_was_never_known_from_a_recipient_who_has_been_removed`.
