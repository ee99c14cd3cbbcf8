# N72: alerts that had ended held up later ones

**Found by** models testing the agent and checking a record of requests.

**How it showed.** With an empty outbox, an alert to 12 people was expected in 317 s, and renewing it did not help.

**Cause.** Bookings kept only where each queue ends, so places were freed only if they were the very last. Expiry freed none.

**Fix.** A release cuts the alert's own timetables down to those that are due. Then the queues are laid again from every alert that has places to come, and nothing moves back.
Saved alerts take part, or a relay that saves one early would bring another's tries forward. So their numbers are stored. Notices are erased once saved, so they move up and hold nothing.
Expiry is no release, since receipts certify it: an alert holds no place after its expiry from the start.
Set aside on paper: a list of gaps, which moves nothing that is already booked, and shifting all by the freed count, which is wrong where an urgent alert overlaps a text.

**Cost.** One new row, which older stores do without. Laying the queues reads each alert in them in one step, so with over 64 it pauses 0.3 ms for each between passes. A crash in that pause leaves the gap until the next release. An alert whose recipients are all removed keeps its places, since whether it ends so depends on receipts.

**Test.** `cancelled_alerts_free_their_places_*`, `what_stood_behind_a_cancelled_alert_*` and `an_alert_holds_no_places_after_its_expiry` in `worker/tests/room.rs`.
