# A subscriber was late while two replicas' disks were full

**Found** while `lantern check --pace-for light` was being made to pass, which had to come before the committee's removal. It took three runs, all on seed 2059445022.

| Run | Outcome |
| --- | --- |
| The whole check | All six promises held, but it exited with 1. One scenario of faults had no alert that went by an audience key, and so refused to be judged |
| That scenario, with a load that begins with an alert to a group | 2 of 896 live notifications were late. The worse took 11.4 s from saved to shown, during `full-disk` |
| The same, with the fix below | Everything held. The longest wait was 4.6 s |

The scenario's load draws an alert only when the backlog is low, and lone alerts can keep it high. So it can end without drawing one to a group. We inferred that from the code, since an unjudged scenario leaves no record.

**Cause.** A front with a full disk gets no more pages, but its partners do. It tells the phone that it is itself silent. The phone only asked it again, and left once a witness said that the page existed.
Its next front could be the other full one. The phone's simulation missed this, because its fronts never named themselves, as real ones do.

**Fix.** The phone gives up on such a front at once, twice at most, since a third slow front means a full network. The simulated fronts now name themselves.

Six `full-disk` faults in a row, on real processes on a crowded machine, gave a longest wait of 10.1 s before and 8.2 s after. We did not trace the 8.2 s. Nor do we have the late phone's own log, so the cause above is the one that we could reproduce.
