# N29: Cut off left a stolen phone's invitation alive

**Found** by a model using the console. A new phone answered and was stolen. The organizer pressed Cut off, later pasted the waiting code, and the stolen phone got every alert.

**Cause.** A cut-off ended the enrolment alone.

**Fix.** It withdraws her invitation too. The same phone may also have answered someone else's, so the roster remembers the order of unanswered invitations and
cut-offs, and rejects a reply from a phone that was cut off after that invitation was made. Barring the phone for good would stop one that is found again. Comparing
times would rest on the clock. The record holds eight bytes of each phone's key, and forgets a cut-off once no older invitation is open.

**Cost.** Whoever invited a new phone and then cut the old one off must now do it in the other order.

**Test.** "after a cut-off, no code that the phone had made enrols it" in `crates/console/browser/phones.test.js`.
