# A light backlog waited for a restored relay to copy it

**Found by** a model testing the core.

**How it showed.** One of two relays lost its disk. A returning phone waited for the whole copy, though the other had every page.

**Cause.** The same as [light-needs-four-holders](light-needs-four-holders.md).

**Fix.** The relay [borrows](../borrowed-pages.md) the pages that are asked for, ahead of its copy. On real processes the alert took 1.6 s.

**Test.** `a_backlog_does_not_wait_until_both_of_two_replicas_have_it`.
