# An edit to an empty list of people kept the old audience

**Found by** a model comparing the docs with the programs.

**How it showed.** A script whose list had come out empty edited a scheduled alert with `"to": {"people": []}`, got 200, and its text was then due to the old audience.

**Cause.** A draft with no `to` has that same value.

**Fix.** The two routes for edits refuse it where `to` is given, and the Rust client leaves an unset `to` out.

**Cost.** A script that relied on it must leave `to` out.

**Test.** The process test in `org/audiences.rs`.
