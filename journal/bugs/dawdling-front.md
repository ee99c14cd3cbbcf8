# A front that answered just in time held a backlog for 25 s

**Found by** a model fixing `withheld-backlog`.

**Cause.** Every 32 pages began the front's 8.3 s again, so it could take 8 s for each window of 768.

**Fix.** A sharing gets 8.3 s for the whole backlog, whatever it sends meanwhile. After two fronts have missed that, the phone takes the network to be slow, and stays while a page a second comes.

**Test.** `nor_does_one_that_answers_just_in_time`.

**Cost.** A backlog that honestly takes longer costs up to two more sharings, about 10 kB each, and the pages that were on their way. Two fronts that dawdle in turn can still hold old pages for 17 s. A shorter deadline would send a crowd away from honest fronts, whose scans may queue for 8 s.
