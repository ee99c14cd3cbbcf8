# K25, on a rota: an alert that began long before a crowd's return waits for the backlog

**Found** in replays of a third returning beside a greedy client. **Open**, as `scattered-alerts`.

On a rota a small organizer has a column only now and then, so an alert's text and its last record can be many pages apart. The alert is saved with the last, and a phone that came back in between lacks the first.
Its lead-in has three pages. The rest come newest first in the spare room, which a client that holds feeds can take, since it looks like a carrier.

**Why no relay can mend it.** A phone that asked for just the pages of its alert would show that it has one. So all that return need every page that an alert may begin in. In the city a round takes 1.66 s of the links, and a page for a third of the phones 0.55 s.
The first new page, and so many before it, must be there in 10 s:

| Pages before it | Of the links | Measured, the longest |
| --- | --- | --- |
| 3 | 2.2 s | 9.2 s |
| 6 | 3.9 s, where 10 s leave 1.7 spare | 25 s |
| 10 | 6.1 s | 39 s |
| 20 | 11.6 s, with no new page for anyone | |

Lead-ins borrow from new pages, which then lag. At a lag of 4 s phones change relay, and the handshakes take more than was gained: that was seen with [light readers' digests](pulling-phones-late.md). So a longer lead-in could gain two or three pages, and the next alert would need more.
The cure is the sender's: a rota would have to give a small organizer her columns in runs. That was not tried.

**Test:** `an_alert_that_began_twenty_pages_earlier_is_never_late_when_a_third_return`, an expected failure.

## Streams

The packer kept a list within four pages, and the rule went with it. It came back at first only where it cost a twentieth, which is 90 random bytes through six lanes.

Now, at the whole pace, a list is cut into runs of four pages if its text and proof take a quarter of such a run, or less. That is 90 random bytes through one lane, or 700 through six. **It costs such lists up to a third more columns.** The light pace has no lead-ins, and does not pay.
`nobody_needs_an_earlier_page_for_a_list_that_goes_through_one_lane` and `lists_stay_within_a_lead_in_*` check it.

No cut helps a text that itself takes over four pages of its organizer's turns. With 21 columns a page among 300 organizers, the mean one has a turn in every fourteenth page, so any alert of two columns is such a text. Lost rounds, and alerts that cut in, also stretch a run.

Two more tests are expected to fail. `a_long_list_starts_to_arrive_within_two_columns` would cost another text and proof in every channel of every list, and bring all but its first few recipients their alert later.
`an_alert_to_which_keys_give_way_reaches_some_phones_in_one_round` asks the same of the agent, as its test of audience keys once did. The 10 s do not need either, since they count from the end of her run. That short first run was not built.
