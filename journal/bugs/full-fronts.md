# A subscriber was late while two replicas' disks were full

**Found** while `lantern check --pace-for light` was being made to pass, which had to come before the committee's removal. It took three runs, all on seed 2059445022.

| Run | Outcome |
| --- | --- |
| The whole check | All six promises held, but it exited with 1. One scenario of faults had no alert that went by an audience key, and so refused to be judged |
| That scenario, with a load that begins with an alert to a group | 2 of 896 live notifications were late. The worse took 11.4 s from saved to shown, during `full-disk` |
| The same, with the first fix below | Everything held, by luck: that fix never fired. The longest wait was 4.6 s |

The scenario's load draws an alert only when the backlog is low, and lone alerts can keep it high. So it can end without drawing one to a group. We inferred that from the code, since an unjudged scenario leaves no record.

**Cause.** A front with a full disk gets no more pages, but its partners do. It said nothing, since it began a wait only with its own answer.
The phone left once a witness said that the page existed, and its next front could be the other full one. A full partner was still offered, and could be awaited for 2.6 s.
We do not have the late phone's own log, so this is from reading the code.

**The first fix did nothing.** We believed that such a front named itself as silent, had the phone give up on it at once, and taught the simulated fronts to do so. A second reader found that real fronts never did.

**The second fix** makes it true. A front names itself once a partner has a page that it lacks, and it knows that it is out of touch. Partners alone cannot make it do so.
A partner in that state is not offered, and is named after 1.5 s. The test is `a_front_names_itself_once_it_is_out_of_touch_and_a_partner_is_ahead`.

| Six `full-disk` faults in a row, on real processes on a crowded machine, one run each | Longest wait |
| --- | --- |
| Before | 10.1 s |
| With the first fix, which is chance | 8.2 s |
| With both | 4.4 s |
