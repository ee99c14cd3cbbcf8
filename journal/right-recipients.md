# Making "saved" mean that the right people can read it

## The problem

Tried as an organizer would use it, release 0.2.0 had several ways to say "saved" of an alert that no phone showed, or that reached the wrong person. Each had the same
shape: the agent fixed something early, and the world moved on. These choices were made on paper and are held by the tests in `agent/src/worker/tests`.

## Who may have a cancelled alert

A correction of an alert that was cancelled at 52 of 120 went to all 120. "Those saved" is too few, since columns that are in flight at the cancel
are saved a round later. Release 0.3.0 marked the whole alert as unsure until its last offers had receipts, which [was too coarse](who-may-have-it.md).

A correction that is typed within that round waits for it. We first capped that wait at ten rounds by the clock, so a cancel during an outage always ended with a correction to everyone. The cap now counts receipts.

A correction of an open alert stops the original. We first meant that to hold for any audience, and then saw that a private correction for one person would go to all who were still due.
So one that names fewer is refused.

## An id that phones have seen

An alert's id came from its idempotency key, so that phones would drop the repeat from a restored agent. They also dropped a different alert under the same key. The id now
comes from the key and the draft together. Two relatives turned up. An edited alert needs a new id, since a restore brings back the old version. And a key must stay used after its
alert is erased.

## A clock that runs fast

An invitation made three days ahead began its keys in the future. The same clock also started scheduled alerts early and expired queued ones, and neither can be undone. Stopping while invites look
untimely is too late, because a deadline fires within a tick of the jump. So the agent's time is the earlier of its clock and the last receipt's time, run on by the boot clock. The monotonic clock
would not do: it stops while a laptop sleeps.

## Telling a phone that it gets no more

That needs the pair of someone who has just been erased. Keeping her row until the notice is saved would leave her details on the disk for as long as the relays are down. So the pair alone moves to
a numbered row of its own, in the same transaction, and the send path sees one more recipient. Notices go 256 at a time, so that removing 100,000 people holds up no alert behind more than 512.

## An import that is whole

One transaction would hold the store, and every urgent alert, for seconds. The import is staged in the store, committed by one small write, and applied in slices of 2,000, after a crash too. Scheduled
alerts wait for the last slice. The cost is in [agent-damage.md](agent-damage.md#cost).

## A restore

No backup can know what was undone after it, and nothing outside the laptop may be told. So the cure is a pause and a question, with backups that follow the roster to keep the gap small.
They do not follow sends: a folder that is copied over a network would show when she sends. We thought of noticing a folder that is copied back, by its inode, as a replica does. A false alarm after a reboot would stop an
organizer's alerts until she looked, so that case is left.

## Logins

A login could have wrapped the store's key, so that any helper could start the agent after a reboot. But then a helper who has left opens every backup of her time. A login is only checked by a running agent.
