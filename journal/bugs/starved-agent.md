# K16: on a busy machine an agent saves almost nothing (one cause fixed, the rest open)

**Found by** replays of a city on a crowded machine.

**How it showed.** 8 of 18,750 notifications were saved in 110 s, and in another run almost none for 130 s. Neither run has been repeated.

**One cause,** from reading the code. When two of the sender's readings of the clock were over 10 s apart, it took that for a machine resumed from a snapshot,
and threw away all that it had signed. A worker that is starved so long for each piece of signing never offers anything. That this is what stopped those runs is a guess.

**Fix.** The links run at full priority and read the clock all the time. The sender now keeps its columns if they saw the time pass.

**Cost.** Two atomic words for each tick of the links, whatever is real.

**Still open:** [missed tries](starved-agent-misses-tries.md), and [the wait behind a backup](backup-holds-alerts.md).

**Test.** `a_starved_worker_keeps_what_it_has_signed_*` in `worker/tests/room.rs`. Each open bug has one that is expected to fail.
