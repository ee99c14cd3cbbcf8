# K16: on a busy machine an agent saves almost nothing (one cause fixed, the rest open)

**Found by** replays of a city on a crowded machine.

**How it showed.** 8 of 18,750 notifications were saved in 110 s, and in another run almost none for 130 s. Neither run has been repeated.

**One cause,** from reading the code. When two of the sender's readings of the clock were over 10 s apart, it took that for a machine resumed from a snapshot,
and threw away all that it had signed. A worker that is starved so long for each piece of signing never offers anything. That this is what stopped those runs is a guess.

**Fix.** The links run at full priority and read the clock all the time. The sender now keeps its columns if they saw the time pass.

**Cost.** Two atomic words for each tick of the links, whatever is real.

**Still open.** No change was tried for either.

| Bug | Cause | Weighed on paper |
| --- | --- | --- |
| `starved-agent-misses-tries` | With a committee a plan covers two rounds, so a worker that runs less often misses tries, which thin out meanwhile. On a rota one plan does for any round | Longer plans cost a starved worker more each time that it runs |
| `backup-holds-alerts` | Copying the store is one step of the worker, as is compacting it. SQLite alone took 0.24 s of processor for 400,000 rows of 300 bytes, before any sync | rusqlite's sliced backup borrows the connection, so it cannot outlive a step. Slices of our own could make a wrong backup. Giving way to alerts would show, in the folder, when she sends |

**Test.** `a_starved_worker_keeps_what_it_has_signed_*` in `worker/tests/room.rs`. Each open bug has one that is expected to fail.
