# Judging a desk's alerts

Testers found nine ways in which a follower's members kept a wrong text or got none. Most had one cause. The ledger decided about each version as it came, and a backlog comes newest first.
[The first design](following-a-desk.md) said that the ledger "needs no order". That was true of ids and revisions, but not of the rate, the kinds or `outranks`.

Now hearing a version only gathers facts: which version is newest, and when each kind was first published. One function, `Thread::judge`, decides once the backlog is read.
It takes her rule, her decisions and the outbox's word on who may hold a version. The options below were weighed on paper, and only the chosen ones were built.

## Seeing every version

The follower's phone deletes each alert as it comes, and a deleted correction makes a phone drop the earlier versions. So the ledger never saw an original that lay further back, and could not tell when an alert had first been published.

| Option | Verdict |
| --- | --- |
| Leave marked alerts in the phone's inbox, and use its ranking | It would keep texts that she has erased |
| Read the backlog oldest first | A live warning would wait behind it |
| **Deleting a marked alert outdates no other version** | Chosen. The ledger needs a few lines of ranking of its own |

The ledger keeps only the newest text. If a third version shows that one which it has let go of was the newest after all, it cannot go back. That takes two stores of one desk that each corrected the alert.

## Live warnings

We first meant to let any alert of the last minute go ahead of a backlog, as before. The tester's case rules that out. Two alerts from seconds before the agent returned would take the whole rate from two that were 90 s older, although the backlog is short.
Waiting for the whole backlog is no better, since a city's hour is 100 MB. So an alert that is published while the agent is already reading goes at once, and one from the minute before waits at most 5 s.
Either goes only if fewer than the rate have gone since an hour before it, later ones included. Otherwise a flood that is read newest first would pass whole. Earlier alerts are then judged without regard to it, so one hour can have twice the rate.

## After a restore

| Option | Verdict |
| --- | --- |
| Send all again, and tell her to drop what she had stopped | That was 0.8.0. With no proxy the list is empty until she confirms |
| Ask for the route first, so that the list fills before the review | She can still confirm before the backlog is read |
| Hold everything from before the review | Members would keep a wrong text that the desk has corrected |
| **Hold new alerts, and let corrections go** | Chosen |

A review can come before the first receipt, when this machine's clock is unproved. So it is dated at that receipt, counting back by uptime.

## An expired correction

Giving the copy a later expiry would make the desk's brief words stand for longer than the desk said. So the copy keeps the desk's expiry for phones, and the outbox gives up on it only when the earlier text expires.
That is a new variant of an alert's authorship, which needed no change to stored rows.

## What counts as a language

A desk's texts leave only if their field holds languages. Judging by the values instead was rejected, since `NE`, `CA` and `no` are codes of languages as well as blocks, states and answers.
Refusing a marked alert with other texts was rejected too, since a script's warning would then reach nobody.
