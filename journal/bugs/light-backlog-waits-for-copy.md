# A light backlog waits for a restored relay to copy it (open)

**Found by** a model testing the core.

**How it showed.** One of two relays lost its disk. A returning phone waited for the whole copy, though the other had every page.

**Cause.** The same as [light-needs-four-holders](light-needs-four-holders.md).

**Open.** It needs the same change.

**Test.** `a_backlog_does_not_wait_until_both_of_two_replicas_have_it`, an expected failure.
