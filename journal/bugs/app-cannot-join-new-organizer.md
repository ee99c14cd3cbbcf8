# The app cannot join an organizer whose listing has yet to take effect

**Open**, for lack of time. No fix was tried.

**Found by** a model testing the phone's fixes.

**How it shows.** At the whole pace, a member opens the link of a second organizer, whose listing is published but not yet in force. The app says "The federation does not list this organizer", unless the `directories` folder at its address has been copied again.

**Cause.** Since [the fix for joins that showed a new organizer](guards-join-shows-new-organizer.md), `consider` in the app's keeper asks no relay after the first join. It relies on the reader, which fetches a version only once a page names it.

**Ways to fix it.**

- Asking relays whenever a link is opened will not do. She says only afterwards that she will carry her code, so relays would see a join that she meant to hide. `join-twins.test.js` forbids that.
- `notice::heralds` could sign its version that changes nothing for any new organizer, as it does for a new layout. Every phone would then fetch the listing, so a join would show nothing new. It costs at least one more version for each addition, which shifts the numbers of later ones.
- The app could ask whether she carries her code before it looks up, and then do as the command does.

**Test.** `new-organizer.test.js`, which is expected to fail.
