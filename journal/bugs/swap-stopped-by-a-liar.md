# Open: a lie about a change of voters can stop a shard

**Found by** a model's random liar, in up to 1 in 100 of the schedules that change their voters.

**How it shows.** The liar tells two followers that a swap has begun, and gives a newcomer a longer log without the swap. Two others reboot. No leader is elected until a repair. No page is lost.

**Cause.** The recovery gate takes the voters from the first two and its floor from the newcomer. That one thinks it has no vote, so it never stands, and no other log reaches the floor.
[Locks](../locks.md) mend logs only under a leader, and a change of voters still takes effect on a leader's word.

**A second way.** It tells followers of the swap's end in different terms. To take another's log, each would have to give the dismissed relay its vote back for a moment, which none does without a lock or two peers' word.
That guard stays, since the relay may have deleted its copy.

**Tried.** Two related stalls are fixed: a swap before any page names the successors, and a swap's end that only some were told of.
`experiments/swap-exceptions` has a rule for each of these:

| Rule | Result |
| --- | --- |
| The survey ignores a newcomer that does not know of its vote, unless its log has a page that no archive has, and so may have saved | The first test passes. On paper the liar need only put a page in that log |
| A follower may undo a swap's end if two peers report the same voters and a commit at odds with its own | The second test still stalls |

With both, 150 random schedules that change the voters of four, and 150 of six, had no fork and one stall. They were not kept, since they loosen two guards and do not end the bug.
A change of voters should take effect only once locks have decided it. That is untried.

**Tests.** The two expected failures in `simulation/liar/even.rs`.
