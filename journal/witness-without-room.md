# A witness that has no room costs a review

**The problem.** While the [witness](bugs/copied-folder.md) cannot be written, each start asks for a review (`no-room-for-witness`). That is now a limit in the threat model.

**Why no design avoids it.** Suppose that nothing outside the agent's folder takes a write, and compare two histories.

1. The agent stops in state S, and starts again.
2. It stops in state S, and the folder's volume gets a snapshot. It runs, is given a proxy and cuts a phone off. The volume is rolled back, and it starts.

At the last start every file, with its dates, is the same in both. In the second it must not dial before a review, or relays see her address. So it cannot ask them, and must wait in the first too.

| Option, on paper | Outcome |
| --- | --- |
| Do not count the commits that no witness heard | Any copy that is put back in place passes |
| A second witness inside the folder, tied to its own inode's change time | It catches copies, but the snapshot passes. That trades a wait for alerts to a phone that was cut off |
| A second witness in another folder | It moves the limit to when that is full too, which on one disk is the same moment |

A witness that exists is overwritten in place, so on most file systems only a new one needs room.

**Test.** `a_store_whose_witness_had_no_room_is_doubted_since_nothing_tells_it_from_an_old_one`.
