# Saying that an organizer's computer is off

## The problem

After a reboot an agent waits, locked, while members see `Current`. Placed pages mark the columns that did not come, but a running agent also misses some.

## When to say it

| Rule | Fails on |
| --- | --- |
| One absent column | Any lost offer or new leader |
| Ten minutes by the pages' times | A shard that stalls between two absent columns |
| A fixed count of pages | A thin link. At worst it fills one channel in every fourth page, so each of the 74 channels of a roster of 600,000 is absent for 296 pages |
| A multiple of the gaps seen so far | The first long gap, and a real outage would raise the bar |
| **150 pages, or 8 for each of her channels, or 8 cycles of the rota** | Built. It follows from the directory alone, so all readers of a channel agree |

By default that is 10 minutes at the light pace and 5 at the whole one, and 40 for the largest organizer.

## Who is told

The first plan was a notification for every member. A review on paper showed that one leader can mark half of the organizers absent and watch who opens the app, and that nine such
halvings name everyone's organizer. So members see a line in the status, and only a phone that has asked to watch that organizer raises a notification.
The phone cannot tell an organizer's own enrolment from any other, so she has to ask once.
