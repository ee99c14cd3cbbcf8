# With a committee, a starved agent misses tries (closed)

**Found by** a model reading the code, after [replays on a crowded machine](starved-agent.md). A rota, which is the default, has one plan for any round.

**Cause.** The worker leaves plans for two rounds. If it runs less often, the links offer cover in the others, and the alert's tries thin out meanwhile. The alert is late, and is not lost.

| Option | Result |
| --- | --- |
| Tried: plans for eight rounds | The test passes, as its worker is away for five. With ten it fails as before. Each run of the worker makes four times as many plans, and still at most one is taken until the next. Not kept, since it only moves the limit |
| On paper: the links work out the tries | Their work would follow what is real, and relays can time them |
| On paper: a missed try is made up later | Tries would follow the machine's load, which a surge raises. A timetable is fixed so that they do not |

No plan of fixed length covers every wait, and a worker that gets no processor signs nothing either.

**Closed** when the committee was removed. `on_a_rota_a_starved_worker_misses_no_turn_for_what_it_has_signed` tests the same on a rota.
