# `--delete-after` waits until the phone knows the time (narrowed, and now a stated limit)

**Found by** CI, where `a_phone_that_cannot_delete_an_old_alert_still_shows_new_ones` failed once: the old alert was still in the inbox.

**Cause.** A phone deletes by a time that pages have shown, carried forward by its uptime. One that has rebooted, or that was stopped before any fresh page came, has no such time. The test killed its phone as soon as the first alert showed, which can be that early.
With three of six relays paused for 6 s as the phone starts, the same assertion failed, and the phone had no time stored. Running 16 copies of the test at once only starved the machine. Our other guess, a time that was learnt too slow, was not seen.

**We had claimed too much.** We wrote that nothing can be deleted after a reboot. But the uptime since then has surely passed, so the phone now adds it to its last page's time. Where boots have no names, a process cannot tell a reboot from a new run, so it counts the whole uptime only if that has gone back, and else the difference.

**The rest of the argument holds,** for the time between the last page and the latest boot. A phone with no network reads the same clocks whether a month has passed or its clock has jumped by a month. Deleting in the second case loses alerts for good, so it waits in both.

**The test** now waits until the phone is current before the first alert is sent, and still kills it once that shows. With the paused relays, such a wait after the kill made it pass. Its limits and assertions are unchanged.
`an_old_alert_is_deleted_after_a_reboot_without_a_network` now passes, and `the_time_for_which_a_phone_was_off_deletes_nothing_until_a_page_shows_it` pins the limit.
