# Pages are the truth, and the directory is a plan

A version's `activation` says when it should begin. It can be published later than that, or be withdrawn after pages have named it. Release 0.6.0's phone took the plan for the log in five places.
One thing does hold: no page names an older version than the page before it. So two certified headers speak for all the pages between them.

| The phone must know | It took | It now takes |
| --- | --- | --- |
| Where a new phone begins | Its age, over the planned interval | The same guess, at the interval that a page names. If the page there is too late, it counts back again from that one |
| Whether pages may be pruned | The retention in each version's planned last round | That, or any certified page under which replicas would have dropped them |
| Whether a page waits for the member | A relay's word, unless it named a void version | The page's certified header |
| Whether all of a backlog is read whole | The plan for the day before the cursor | The same guess, which any relay's refusal corrects |
| When the next page is due | The version in force | The version that the last page names |

The plan still picks which way of reading is tried first. A wrong pick costs a round trip.

## Surveys

Where the phone lacks a header, it fetches that one page whole, and halves the range with each. A whole page trusts nobody and shows no channel, so it needs no consent, layout or sharing.
Two weeks of pages take 19 fetches, which is about 2 MB at a city's light pace. Only an unproved claim of pruning, or a page that waits for her before one that does not, starts a survey.

These were weighed, and not built:

- **Count back at the shortest interval that any version had.** It needs nothing stored. But every new light reader would read twice her age for ever, or 20 times at 40 s pages, and reach into a pace that she never agreed to.
- **Place a phone only once its first page has come.** A run that ended before that, and then a reboot, would make it read from the first day of its keys, which shows the date of her slip.
- **Accept pruning whenever an old retention could have lasted.** One relay could then make a phone skip pages that all others keep.
- **Believe a majority's word.** It is no proof, and a light reader would show her address to more replicas.

## One cursor, which goes back

A second cursor was the predicted cure for `declined-backlog`. Each enrolment's half-read alerts would have needed a second copy too. So the one cursor goes on past pages that wait for her, and the phone stores where it stood.
Meanwhile it erases no key, forgets no block or deletion, and is not current. When she answers, it goes back and reads all from there, as 0.6.0 would have had to. Once relays have pruned those pages they count as missed, and the question ends.

Both facts are in one new row, `Owed`. They are stored at points that follow from public pages, so a restart shows relays nothing of her alerts.

## What is still by the plan

- `lantern member status` has no page at hand, so it judges the next page's lateness by the planned interval. That differs only while the phone has a version that its shard does not follow.
- Replicas count the pages of a retention by planned intervals. The phone uses their very function, so it accepts what they do.

## The life

`plans::life` has an administrator plan, publish late and withdraw, while a phone joins, crashes, stays away and changes its way of reading. A first form of it failed on 0.6.0 at its fourth seed.
It then found three more faults: a pulled page's pace put down to another page, which made an honest relay a liar; a loop that my fix for that brought in; and no question for a phone that had a withdrawal before the relays.
