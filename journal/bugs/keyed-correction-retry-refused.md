# A keyed correction could not be repeated

**Found by** a model testing the clients.

**How it showed.** The same `org send --corrects --key` was refused once a later correction had changed the kind.

**Cause.** The command spells out the newest version's kind, so its draft had changed.

**Fix.** It first asks, by previews, whether the key was used with any kind. Leaving the kind out would have broken the keys of earlier releases.

**Test.** `a_keyed_correction_can_be_repeated_after_another_has_changed_the_kind`.
