# Relays' slow disks make a right clock wrong

**Found** by a model testing six replicas. **It is open.**

**How it shows.** With 2 s syncs on all six relays, a phone said that it was 12 to 18 s fast, in 3 runs of 5.

**Cause, by reading.** The phone's timetable takes a lag that a majority shares for its own clock's error.

**Fix.** None has been tried. There is no test yet.
