# Statuses count a detour as a link (open)

**Found by** [the work on detours](../detours.md).

**How it shows.** `org status` and `fed status` count a relay that is reached only through another as linked.

**Cause.** The counts do not say which way a link goes. An agent that depends on one relay therefore seems to have several.

**Not attempted.** There was no time for a fix.

**Test.** `her_status_tells_a_detour_from_a_link` is expected to fail. It covers `org status` alone.
