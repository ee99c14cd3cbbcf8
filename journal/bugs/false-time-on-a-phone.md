# Pages from the future prolonged a block, and emptied an inbox

**Found by** a model testing the phone. Only the relays' clocks were ahead.

| How it showed | Fix | Test |
| --- | --- | --- |
| She unblocked an organizer, and an alert that was saved 25 s later was never shown, in three runs of three | The block ends no later than the phone's clock. A repair also cuts lifted blocks back to its last kept page, in case that clock was ahead too | `an_alert_after_an_unblocking_is_shown_although_pages_were_from_the_future` |
| With `--delete-after 2d`, an alert of a minute ago was erased, in two runs of two and in 0.4.0 | Deleting waits for the phone's clock too | `the_relays_clocks_alone_delete_no_alert` |

**Cause.** Both took a certified page's time to have surely come. Erasing keys already needed both clocks.

The only other use of that time stamps an alert's arrival. We took that for harmless, but the next tester showed that the alert then outlasts `--delete-after`. A repair now cuts such stamps back to the phone's clock (`an_alert_that_came_in_a_void_page_is_deleted_on_time`).

**Cost.** A slow clock delays deleting by its error. With a slow clock, or just after a repair, some alerts from the end of a block are shown.
