# Deadlines and queues at the light pace

**Problem.** A subscriber could not tell a busy replica from a faulty one. She guessed, by waiting longer after each slow sharing. Two faulty replicas could use that patience, and a crowd made its own overload before it learnt any.

**Decision.** The relay says when it is busy, by making her wait, and she never guesses.

| Rule | Why |
| --- | --- |
| She shares only with keys under 4 s old, and an overloaded front holds its keys back | That is admission with no new frame, and older phones obey it too |
| She keeps her place for 30 s, in at most three queues, and leaves the others once one answers | One of any three replicas is honest |
| An owed page has 3.7 s, which no reply or replacement resets | A wrong guess no longer adds to the sum |
| A new sharing for a late page gets 1.9 s, and what the quickest replica took to give its keys | A slow path or a queue shows in that time. A liar cannot stretch it, since others overtake it |
| A late sharing counts again if it is on time before another is made | Most phones in a crowd then need no second sharing |
| She asks a majority for their newest page on her lines, and not on connections of its own | One connection for each replica, which can then carry the sharing |
| Replicas that were out of reach share one dial every 1 to 2 s, until a page comes on time | Any reply used to reset that budget |
| A late page makes her ask the time only if a line's date disagrees with her clock | Every phone asked three replicas after every outage |

**Not built.** Asking all six directly after 3.5 s would bound the search too. It would show her address to all of them on one front's fault, and take four places for one in a crowd.

**Cost.** While a page is late, each answer of keys is about 700 bytes, where a head was about 200. Nothing changes while pages come on time.
