# An organizer who was added again lost her members

**Found by** a model testing the administrator's commands.

**How it showed.** Her listing was dropped while she waited for a layout, after a member had joined her. Added again, she had another id, and the phone said `REVOKED`.

**Cause.** `add-organizer` always took an unused id.

**Fix.** A key that only void versions list gets its id back, as a relay already did.

**Test.** `an_organizer_whose_listing_was_withdrawn_gets_the_same_id_again`.
