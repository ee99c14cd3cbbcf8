# Open: anyone on her path can tell a phone that a relay is full

**Found by** a model that [read the changes for crowds](../reading-the-crowd-and-mesh-changes.md).

**How it shows.** A full relay turns a subscriber away with a notice before her handshake, and not with the `Retry-After` that is promised. Anyone on her path can send the same, and her phone then leaves that relay alone for 5 s.
Such a person could also drop her packets, so this gives him little more.

**Cause.** A handshake is what a full relay has no time for, so the notice comes before one. An empty notice has no signature.

**Untried cure.** Take a relay for full only on its own signed and recent word, and treat an empty notice as a failed dial.

**Test.** `a_phone_does_not_take_a_relay_for_full_on_the_word_of_someone_with_no_key`, which is expected to fail.
