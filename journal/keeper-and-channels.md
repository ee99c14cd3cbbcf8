# A keeper that holds only her channels

## The problem

A subscriber has one column of each page for each organizer. Whole readers of the same pages must show the same alerts, and a member may join another organizer, from another
process, while a subscription runs that lacks that channel.

## Scanning

Every enrolment used to scan every column. It now scans its organizer's turns, or its own channel, whichever way the page came: 1 column of a city's 543.
A column in another's place no longer counts, for any reader.

| The look-back of 128 pages | Verdict |
| --- | --- |
| A list of indexed columns for each organizer | A window is shared by all the members whom a replay checks, so it would need one for each channel, and a subscriber would keep 128 indexes for each organizer |
| Gathered for each scan | 128 look-ups for each enrolment and page, where the scan itself is one column |
| **Gathered when a record asks for it** | Built. `Contact::scan` reads it only if the page in hand lacks the text |

These were counted, not timed. Stored channels cannot verify themselves as whole pages do, so each has a checksum.

## Joining while a reader runs

| Option | Verdict |
| --- | --- |
| Tell the running reader | Pages that are already queued lack the channel, so it would have to go back as well |
| Wait for the next ordinary sharing | Hides the moment from her front, but her first alerts would wait for up to hours while the phone said `Current` |
| **A new reader takes over at the cursor** | Built. The same already happens when reports are dropped |

A reply exists only once the enrolment is stored, and the keeper reads the store under the same lock before each batch. So no page that it passed earlier can hold anything for her.
As a second guard, it refuses any page that lacks a channel of hers.

That guard must not be what starts the new reader. It would fire only once the organizer is in the layout, and not if a spare slot happened to have her channel, so its timing
would name the organizer. The member's act starts it. Her front can therefore see that she has just joined someone.

Leaving needs no haste, so the slot stays until the run ends. Blocking keeps it for good, since she must still hear that she was removed.
