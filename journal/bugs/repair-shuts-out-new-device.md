# A repair after false clocks shuts out a device that nobody revoked

**Found by** a model testing [the fix for revocations under false clocks](mended-clocks-undo-revocation.md), of which it is a regression.

**How it showed.** Clocks jumped past a planned change and were mended. While the shard stood still, an organizer was added or given a new device. The repair then shut her out, and said so.

**Cause.** `mend` keeps only the devices that the last page's version lists, and hers is newer.

**Fix.** It drops only the devices that were shut out by that version. One that was replaced gives its place to its successor. It costs nothing.

**Test.** `a_repair_keeps_an_organizer_who_was_added_while_false_clocks_stopped_the_shard`.
