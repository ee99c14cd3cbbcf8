# Open: `PUT /settings` clears a setting that it does not name

**Found by** a model that tested the command-line clients.

**How it shows.** A program sends only `erase_after_days`. The backup folder is cleared, so automatic backups end. `lantern org` reads both settings first, and is not affected. This was found by reading, and has not been run.

**Cause.** `Preferences` takes a missing field for null, and the call replaces both.

**Untried cure.** Keep a setting that the request leaves out, and clear one only for null.

**Test.** None yet.
