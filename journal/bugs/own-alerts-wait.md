# A replacement agent with no backup takes its own alerts for inherited ones

**Closed** after 0.5.0: [an alert keeps one id, and a replaced device never returns](../revisions.md). What follows is from before that.

**Found by** a model testing handovers. After a restart or a new directory before the takeover, edits of its scheduled alerts got 409, and one that fell due waited for her word.

**Cause.** Release 0.4.0 noted no review, so an agent that has none [assumes one](handover-across-upgrade.md) while another device is listed.

**Fix.** None was tried. Marking new stores as never restored would end it. By reading, that would also end the hold for an old device that ran while it was replaced, and so widen `old-device-returns`, where a cancelled alert goes.

**Test.** `own-alerts-wait` is expected to fail.
