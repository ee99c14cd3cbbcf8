# No program waits for whoever reads its output

**The problem.** A relay runs its rounds, its admin port and its signals on one thread, and logged from it. With standard error on a full pipe, one line stopped all three.
Its peers saw a silent replica, and it ignored SIGTERM. An agent logged in the same way, and printed its address before it served. A phone kept reading, but needed a second signal to end.

| Option | Verdict |
| --- | --- |
| Make the descriptor non-blocking | The flag belongs to the open file, so it would reach the shell and every other writer to that pipe or terminal |
| `tracing-appender`'s lossy writer | It covers the log alone. The last error, a panic's report and the agent's two lines would still block, and those must end the program in bounded time too |
| Exit when a line blocks | One hung log daemon would restart a relay for ever |
| A bounded queue and a thread for each stream | Taken |

The queue holds 1,024 lines. Past that, lines are dropped and counted, and the count is printed once the reader is back. A program that is ending waits two seconds for its last lines.
A short command still waits as long as its reader takes for its answer and its error, since a pager is no fault.

A phone's output is its alerts, so none is dropped. Ten seconds after a signal it ends anyway, and the next run prints what this one could not.

**Test.** `relays_agents_and_phones_work_and_stop_while_nothing_reads_their_output`.
