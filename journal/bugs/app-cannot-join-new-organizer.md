# The app could not join an organizer whose listing had yet to take effect

**Found by** a model testing the phone's fixes.

**How it shows.** At the whole pace, a member opens the link of a second organizer, whose listing is published but not yet in force. The app says "The federation does not list this organizer", unless the `directories` folder at its address has been copied again.

**Cause.** Since [the fix for joins that showed a new organizer](guards-join-shows-new-organizer.md), `consider` in the app's keeper asks no relay after the first join. It relies on the reader, which fetches a version only once a page names it.

**Fix.** `notice::heralds` signs its version that changes nothing for any new organizer who is over 10 s off, as it does for a new layout. Every phone then fetches the listing with the next page.
Asking relays when a link is opened would have shown them a join that she meant to hide.

**Cost.** One more version for each addition, and one for each plan that it overtakes.

**Test.** `new-organizer.test.js`.
