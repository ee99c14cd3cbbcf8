# A console draft can go to the new holder of an id (open)

**Found by** a model testing the console, in two runs of two. The organizer was editing an alert to id 12. Its holder was renumbered, someone else was given 12, and a colleague gave the alert to him. The question did not say that the audience had changed, and "Yes, use mine" sent him her text.

**Cause.** `hasSameAudience` in `web/versions.js` compares ids, and not whose they are.

**Fix.** None has been tried, and there is no test yet. The comparison needs the people's uids.
