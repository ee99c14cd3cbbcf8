# Open: `lantern org` exits with 0 when its output is closed

**Found by** a model that tested the command-line clients.

**How it shows.** With its output piped to `head`, `lantern org accept --file` can stop partway through a long file and exit with 0. The remaining codes are not entered. A command that would have exited with 1 after printing can exit with 0 too. This was found by reading, and has not been run.

**Cause.** Every `org` command takes a broken pipe for success, which suits only those that do nothing but print.

**Untried cure.** Let a command that changes something finish its work without output, and exit as it would have.

**Test.** None yet.
