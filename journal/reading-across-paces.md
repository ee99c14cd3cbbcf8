# Reading across changes of pace and layout

**Problem.** A phone that returns may find whole pages, two layouts and a pace that its member has not agreed to between its cursor and the newest page. It must read the newest first, and each in its own way. The directory says in which round a version begins, but not at which page.

| Option | Why not |
| --- | --- |
| Two readers that hand over at each change | The newest alert waits for all of an older pace's backlog: 65 MB after a night at the whole pace |
| A subscriber that also polls for whole pages | A second copy of feeds, their timeouts and the checks of pruning |
| Relays list each version's first page | A new answer that is no more verifiable than a refusal, and a round trip in every run |
| **One cursor and one set of held pages. The newest page's pace decides who follows, and each missing range is asked for in the way that a guess suggests** | Chosen. A relay that is asked in the wrong way names the version. That is only a hint: the page counts when it verifies, and two hints that disagree cost both relays the phone |

A whole page that is not to be read is broken off at its header, if the phone knows its version, and else at twice a usual page's size. What was already on its way still arrives. That happens once at a change, or to a phone that missed the whole notice.

Older pages go in order and not newest first, as with whole reads. The cursor then moves, so a short run keeps what it read. They go to the keeper on a clock. At the 560 a second of whole pages, a night's 7,200 would take 13 s, so a page of two columns counts as an eighth. A night takes 5.4 s in the simulation, on 10 Mbit/s, where the bytes alone take 2.6 s.

## Wrong guesses

- Deadlines went by the latest directory. In a week's notice of pages every 12 s, a silent relay would have had 13 s where it has 3. They now go by the version in force.
- Her word seemed to matter only when the layout changes. Pages can become six times as frequent under one layout, and the old sharing then answers for them. Each verified page is now checked against her word.
- An undecided phone has no newest page, and asked for 768 pages ahead. It took their absence for withholding, and shared five times. It now asks for one range at a time.
- A new phone went back a page for each round since it was made, and so read 112 pages for 60. It now counts intervals.
- A wrong hint seemed to correct itself, since the next request would fail. But no request follows a hint that a page waits for her word, so one front could stop the cursor for a whole run. Seed 549 of the random faults found it. Such a hint must now fit the versions of the pages around it.
