# Six replicas bear a slow disk less well than five

**Found** by a model testing six replicas. **It is open.**

**How it shows.** With two down and a third taking 1.2 s for a sync, alerts took 6 to 19 s to save and a phone said `CUT OFF` on and off, in 3 runs of 3. Five replicas took about 5 s.

**Cause, by reading.** The third sync of a round runs after the other two, so a disk keeps up only if a sync takes under a third of a round.

**Fix.** None has been tried. There is no test yet.
