# Open: a used or withdrawn link says "Joining…" for ever

**Found by** models that tested the app.

**How it shows.** She opens a link that someone has used, or that her organizer has withdrawn, and presses Join. The status then stays "Joining…", even on a phone that gets alerts.
Her own used link also offers Join, which does nothing. The phone cannot tell that a link is its own if she left under release 0.7.0, or before it heard that her reply was accepted.

**Cause.** The agent refuses the reply, but has no way to tell that phone so. A phone that waits looks the same as one whose organizer is away.

**The cure, which is untried.** Once the organizer's computer has been seen on for some minutes since the reply was posted, say that the link has probably been used. For her own link, say that she has joined already.

**Tests.** Two steps of `crates/app/browser/slips.test.js` expect it, for another phone's link and for her own.
