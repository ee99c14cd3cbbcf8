# `lantern org` exited with 0 when its output was closed

**Found by** a model that tested the command-line clients, by reading.

**How it showed.** With its output piped to `head`, `lantern org accept --file` stopped after 2,000 codes and exited with 0. So did a command that would have failed after printing, or whose invitation or token nobody read.

**Cause.** Every `org` command ended at a broken pipe, and took that for success.

**Fix.** A command now goes on without its output, and exits as it would have. A list of people stops early. `invite` and the commands that make a token exit with 1, since what they print is their whole result.

**Test.** `a_command_whose_output_is_closed_does_its_work_and_fails_only_if_that_does`.
