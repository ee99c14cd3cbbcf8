# A relay's link to itself was made only once

**Found by** the model that [reviewed encrypted reads](../encrypted-reads-review.md#what-is-left).

**How it showed.** One large question used to end the link between a relay's front and its own partner, and all of that relay's subscriptions then stopped until a restart. That input was mended, and no other is known.

**Cause.** Links to other relays were dialled in a loop, and this one was not.

**Fix.** `keep_own` makes it again half a second after it ends. That costs nothing while the link holds.

**Test.** `a_relays_link_to_itself_is_made_again_when_it_ends`.
