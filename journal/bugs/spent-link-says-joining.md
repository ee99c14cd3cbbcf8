# A used or withdrawn link said "Joining…" for ever

**Found by** models that tested the app.

**How it shows.** She opens a link that someone has used, or that her organizer has withdrawn, and presses Join. The status then stays "Joining…", even on a phone that gets alerts.
Her own used link also offers Join, which does nothing. The phone cannot tell that a link is its own if she left under release 0.7.0, or before it heard that her reply was accepted.

**Cause.** The agent refuses the reply, but has no way to tell that phone so. A phone that waits looks the same as one whose organizer is away.

**Fix.** The app judges by the outcome. If five minutes of pages pass and she is not enrolled, it says that joining has not worked yet, and what to ask the organizer. That is in red if no other alert can reach her. For a link that this phone has used, it says that she has joined already, or that she needs a new one, and offers no Join.

We did not wait for the organizer's computer to be seen on, since no alert reaches her in either case.

**Limit.** A link is still not known for her own if she left under release 0.7.0, or carried her code and left before it was accepted. She then hears after five minutes.

**Tests.** Two steps of `crates/app/browser/slips.test.js`, for another phone's link and for her own.
