# A stolen store opens replies of any age (open)

**Found by** a model that read which tests had been weakened. A drop erased replies after a week, then 90 days, and now only when it needs their room, so that [no leave is lost](leave-outlasted.md).

**How it shows.** Whoever copies an agent's store can fetch the drops and open every code that was sealed to its keys. She learns who has left, even if the roster has since forgotten them.

**No age limit loses no leave.** A member leaves, and her phone never runs again. A day after the limit, her organizer starts an agent that was off, or restores a backup from before the leave. Only a drop can still tell it.
A relay cannot erase replies and keep leaves, since it may not learn which is which.

| Weighed on paper | Why not |
| --- | --- |
| Erase what every agent has acknowledged | A restored backup has forgotten what it acknowledged. One organizer who is off for good also stops all erasure |
| Erase after 1,000 days, when a leave code can no longer be checked | That was a wrong guess. The chain that it signs steps with the era and not with the day, so a code stays good far longer |

An age limit also protects only against a thief who was not fetching the drops beforehand, which anyone may do.

**Left to try.** Seal to a key that steps forward weekly, with its public halves listed ahead in the directory. An old backup could then open later codes, and a stolen store no earlier ones. Replies could stay for ever.

**Test.** `replies_do_not_outlast_their_week`, expected to fail.
