# Open: a lie about a change of voters, with reboots, can stop a shard

**Found by** a model's random liar, in 1 of 200 schedules of four that change their voters.

**How it shows.** The liar tells two followers that a swap has begun, and gives a newcomer a longer log without the swap. Two others reboot. No leader is elected until a repair. No page is lost.

**Cause.** The recovery gate takes the voters from the first two and its floor from the newcomer. That one thinks it has no vote, so it never stands, and no other log reaches the floor.
[Locks](../locks.md) mend logs only under a leader, and a change of voters still takes effect on a leader's word.

**Tried.** Two related stalls are fixed: a swap before any page names the successors, and a swap's end that only some were told of.
This one was left for lack of time. Ignoring such a replica's log in the survey is unsafe, since an honest newcomer that has not heard of its vote may hold a saved page. A change of voters should take effect only once locks have decided it.

**Test.** `followers_go_on_after_some_were_told_of_a_swap_and_others_reboot`, an expected failure.
