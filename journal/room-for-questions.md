# Room for questions in a new layout, and beside dead relays

## The problem

A city's relay is rented with memory for 1.51 times its usual 83,000 questions, and large networks could take three quarters of that, which is 1.13 times. Two ordinary events need more.
[A new layout](bugs/new-layout-fills-question-memory.md) needs twice the usual, and [two dead relays of six](bugs/two-dead-relays-fill-question-memory.md) need 1.5 times. Renting for the first would have taken 16 GB in place of 10.

## A new layout

| Option | Why, or why not |
| --- | --- |
| Refuse a coming layout's questions when memory is short | Every refused phone would upload at the change, which is the crowd that sending early avoids |
| Park a question whenever its layout is not in force | Pages lag the clock. For some seconds after the change the old questions are still read, and the new ones could no longer be parked |
| Park whatever has been idle for a time | It needs a timer, and a relay with memory to spare would read its disk for nothing |
| Map questions from their files | The form in memory is 1.6 times the size of the one on disk, and 83,000 mappings are more than Linux allows by default |
| **Park an idle question only when memory is short** | It needs no clock, and no knowledge of which layout is in force |

Two limits make the last safe. Each layout's questions must fit in memory, parked or not, since one page can want them all. And those that are being read must fit together. A phone's old reading ends before her new one begins,
so at the change there is always an idle question to push out. The one that was last to become idle goes first: before the change that is a newly uploaded one, and at the change an old one.

Only that option was built. With 2,400 real phones, a city's room and two minutes' notice, questions stood at the limit of 44 MiB for the last 30 s, and were back at 28 MiB within 20 s of the change.
No phone was refused, and the slowest alert took 0.2 s from its save. Before, 331 and 567 were late in two runs.

## Dead relays

| Option | Why, or why not |
| --- | --- |
| Rent for twice the usual | 13 GB in place of 10, for room that nobody uses on an ordinary day |
| Always keep less from large networks | One stranger could then shut small networks out at any time |
| Answer the excess from disk at every page | Opening a question costs about as much as answering it, when relays have least time |
| **Open the kept room as far as dead replicas' phones need it** | Three quarters, times all replicas over those that are heard |

With 2,400 real phones and a city's room, two of six relays were killed. The other four went to 43 MiB of 44, and all phones were subscribed again within 10 s. None of 9,600 notifications was late, and the slowest took 7.6 s.
There were 1,141 refusals in the first 5 s, so **the margin is thin**: an upload counts beside its question until it is opened. That run is the worst case for room, since all six relays share every shard.
With the two paused instead of killed, the slowest took 5.2 s.

With the same room, all six were killed and restarted in turn, 17 s apart. The fullest held 38 MiB, and the slowest of 26,400 notifications took 0.6 s from its save.
In that run many were saved up to 20 s late during the first two restarts, while the machine was nearly out of memory. Two repeats of those restarts did not show it, and it was not traced.
