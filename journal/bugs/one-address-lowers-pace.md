# One address can lower the pace while relays are down (open)

**Found by** a model testing [the fix for few addresses](few-addresses.md), which brought it.

**How it shows.** With one of six relays down, one address held feeds for 1.05 to 1.25 times each uplink. Everyone then got 13 or 14 pages in 20 rounds. It needs over 13% of the uplinks down, so five of 48 equal relays are too few.

**Cause.** During such a loss every network counts in full, and a relay cannot tell a carrier from one client.

**Why the fix stays.** Without it, an ordinary outage made nearly all phones behind a few carriers late. This takes a client that means harm, and what is saved stays in time. No other fix was tried.

**Test.** `one_client_lowers_no_pace_while_a_site_is_dark`, an expected failure.
