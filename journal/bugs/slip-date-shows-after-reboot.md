# A reboot before the first run shows the day of her slip (open in part)

**Found by** a model testing the clients.

**How it showed.** In simulation, two phones joined together, with slips of different days, and rebooted. Each then read from the start of its slip's day, which may tell a relay the batch, and so the organizer. On real processes it needs over a day of pages: with less, both began at page 0.

**Cause.** After a reboot only the wall clock says when the phone joined, and it may have been fast. The keys' first day is the only sure bound.

**Fix.** The relays that take her reply date their answers, and the phone keeps the earliest date. After a reboot it begins there, or by its own clock if that is earlier. It makes no new request.

A join by a link also keeps the date of the site that gave it the directory. That covers someone who carries her code, or reaches no relay. The browser app does the same, which covers a tab that is closed before its first page.

**Still open** if she joins from a folder and posts nothing before the reboot. Nothing but the slip then bounds the time of her join.

| Design | Why not |
| --- | --- |
| Trust the wall clock, less a fixed margin | A clock that was faster than that loses alerts |
| Date the reply, and have the agent hold one that is dated ahead | She misses the same alerts as if her clock were trusted, since she is not enrolled while it is held. So does every phone with a fast clock that never reboots, and those lose nothing today |
| Date the reply, and have a notice tell the phone to go back | A relay would see a request that a notification caused |
| Round the day to a week | Shows less, but still shows |
| Begin with the newest directory in her folder | Shows nothing new, but that can be months of pages |
| Read all that relays hold | Shows nothing, but by default relays keep pages for ever |

**Left to try.** The agent enrols a reply that is dated ahead, and at that date sends her again what it has sent since. Phones drop repeats, so that loses and shows nothing. It needs a new reply format, and a timer and a resend for one person in the outbox.

**Tests.** `the_date_of_the_apps_answer_is_kept`, `a_phone_that_posted_before_a_reboot_begins_where_she_joined_whatever_its_slip_and_clock`, and `a_new_phones_first_page_does_not_follow_the_day_of_her_slip`, expected to fail.

**A second reading,** by another model and with no code: the argument holds, but is no proof. Reading all that relays hold would close the leak, at a cost in data.
