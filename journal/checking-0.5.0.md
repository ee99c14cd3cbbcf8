# The last check of 0.5.0

| Check | On | Result |
| --- | --- | --- |
| `lantern check --seed 9101`, six cores | 090e8b48 | The privacy scenarios held. Others [starved each other](bug-check-starves-itself.md), and held three at a time |
| An hour of twins on 48 relays, with rounds of 2 s on 12 cores | d95e9ca7 | The cores were full, and it ended after 19 minutes with no verdict |
| The same with rounds of 4 s, in memory, seed 9103 | 144cba29 | It ended after 34 minutes, short of the hour. All sizes were equal, and 55 of 111 trials were guessed |
| A recorded load of 6,342 alerts under 748 faults | 090e8b48 | 17,218 saved copies all came. Other seeds gave five finds, which have their own files |
| A running 0.4.0 federation, upgraded on 2, 3 and 6 relays | 090e8b48 | None of 145 alerts was lost |
| The 148 scripts for 0.4.0's bugs | f114078f | 145 were right, two showed the open `light-burst` and `clocks-ahead-together`, and one failed in its set-up |
| Ten minutes of fuzzing each: the agent's store and backup, the phone's store, imports, frames, replicas' messages, directories and pages | f114078f or just after | No crash |

**Not run:** those scripts' controls; `lantern check` with a committee, loss, a budget or light reads; the citywide alert with five relays silent; and the README's steps on two cores.
Nobody but their authors has tried the new rule for [erasing keys](bug-clocks-ahead-erase-keys.md), the last fixes to the agent's store, or [the leader's count of agents](bug-leader-without-agent.md).
