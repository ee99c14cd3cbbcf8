# Phones behind a few addresses overfill the links, and the pace stays (open)

**Found by** the model that fixed [few-addresses](few-addresses.md).

**How it shows.** In a simulation of two minutes, 2,400 phones read pages of 32 columns from 12 relays, whose links are too small for that. Every relay is up.

| Addresses | Rounds skipped, of 200 | Late pages | Longest wait |
| --- | --- | --- | --- |
| One for each phone | 79 | 1,255 of 72,481 | 16 s |
| Four in all | 0 | 107,994 of 108,000 | 100 s |

**Cause.** A network counts towards the pace for at most 1/32 of a link, unless six ask as much or relays are down.

**Why it stays.** A relay cannot tell a carrier from one client, and without that cap [one client halves the pace](../any-relay.md). No other rule has been tried for this case. The administrator can set a lower pace.

**Test.** `links_that_are_too_small_lower_the_pace_while_every_relay_is_up` is expected to fail.
