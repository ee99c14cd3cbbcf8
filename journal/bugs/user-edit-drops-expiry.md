# An edit of the text dropped the expiry

**Found by** a model using the commands as an organizer.

**How it showed.** After a `PUT` with only a text, phones never marked the alert expired.

**Cause.** The agent kept only the time to send. The command copied the expiry itself.

**Fix.** The agent keeps both. `never_expires` drops the expiry, and the console says that when its box is empty.

**Cost.** A program that left the expiry out to drop it must say `never_expires`.

**Tests.** `an_edit_keeps_the_expiry_unless_it_says_that_there_is_none`; `merged.test.js`.
