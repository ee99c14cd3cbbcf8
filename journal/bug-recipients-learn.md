# K35: a member's wait tells her that others were sent an alert (open)

**Found by** the threat model.

**Why no fix is possible.** An organizer has a fixed number of lanes in a bucket. Suppose that a member's wait does not depend on what others are sent. Then it is the same when she alone is sent an alert as when everyone there is sent the longest text
at that moment. Some member is last then, so she waits for a whole surge every time. Nor is that bounded, since others may have any backlog, unless each member has turns of her own. With a thousand members in a bucket and two lanes,
those come once in 500 rounds for each column. That breaks the 10 s for an urgent alert to one person, and a citywide alert could share no column.

A cohort's record is the same trade: it reaches 64 members at once only if all are meant, so its absence tells. `--key-delay never` gives that saving up.

**Test.** `a_members_wait_does_not_tell_her_that_others_were_sent_an_alert` is expected to fail.
