# K35: a member's wait tells her that others were sent an alert (a limit)

**Found by** the threat model.

**Why no fix is possible.** An organizer has a fixed number of lanes in a bucket. Suppose that a member's wait does not depend on what others are sent. Then it is the same when she alone is sent an alert as when everyone there is sent the longest text
at that moment. Some member is last then, so she waits for a whole surge every time. Nor is that bounded, since others may have any backlog, unless each member has turns of her own. With a thousand members in a bucket and two lanes,
those come once in 500 rounds for each column. That breaks the 10 s for an urgent alert to one person, and a citywide alert could share no column.

A cohort's record is the same trade: it reaches 64 members at once only if all are meant, so its absence tells. `--key-delay never` gives that saving up.

**Checked again for 0.6.0.** We looked for a way round the argument in two places. Leaving the time of sending out of the message does not help, since she can know it from the text or from the organizer.
A random delay only blurs the wait: to hide a surge of two minutes it must be several times that long, for every alert. The argument holds, and the threat model states the limit.

**Test.** `a_members_wait_tells_her_that_her_organizer_is_busy_in_her_bucket`.
