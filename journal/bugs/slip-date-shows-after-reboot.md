# A reboot before the first run shows the day of her slip (open)

**Found by** a model testing the clients.

**How it showed.** In simulation, two phones joined together, with slips of different days, and rebooted. Each then read from the start of its slip's day, which may tell a relay the batch, and so the organizer. On real processes it needs over a day of pages: with less, both began at page 0.

**Cause.** After a reboot only the wall clock says when the phone joined, and it may have been fast. The keys' first day is the only sure bound.

**Open.** Three designs were weighed, and none was built.

| Design | Why not |
| --- | --- |
| Trust the wall clock, less a fixed margin | A clock that was faster than that loses alerts |
| Round the day to a week | Shows less, but still shows |
| Read all that relays hold | Shows nothing, but costs the whole retention in data, and needs a new rule for when to say `MISSED`. This is the one to try |

**Test.** `a_new_phones_first_page_does_not_follow_the_day_of_her_slip`, expected to fail.
