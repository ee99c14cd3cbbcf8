# Statuses counted a detour as a link

**Found by** [the work on detours](../detours.md).

**How it showed.** `org status` and `fed status` counted a relay that is reached only through another as linked. An agent that depended on one relay seemed to have several.

**Cause.** The counts did not say which way a link goes.

**Fix.** Agents and relays report `detours`, and both commands print it. Exit codes are as before, since a detour works.

**Tests.** `her_status_tells_a_detour_from_a_link`, and the two stars in `replication/cuts.rs`.
