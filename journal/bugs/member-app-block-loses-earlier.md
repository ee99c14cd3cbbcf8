# A block lost earlier alerts, and an unblock brought blocked ones back

**Found by** a model testing the app. The second is `member-app-unblock-brings-back`.

**How it showed.** She opened the app with no signal and blocked an organizer. An alert from before that never came. If she unblocked in the same way, alerts from the block came.

**Cause.** A block in force hid every page that was read, whatever its time. After a restart the phone did not know the time, so it ended a block at its cursor.

**Fix.** [Both ends are noted on the phone's clocks, and settled once it knows the time](../when-a-block-begins.md).

**Cost.** An alert that an unsettled block may cover waits until the phone knows the time or is up to date. One that went in the last 2 s of a block may be shown. Alerts that 0.6.0 has already skipped do not come back.

**Tests.** `simulation/blocks.rs`, at both paces, with right and wrong clocks, and with a restart in between.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
