# One step from 0.5.0 to 0.6.0

**Problem.** Messages and keys change in ways that a phone of 0.5.0 cannot read. If it went on reading, it would say `Current` and show nothing.

**Choice.** Record format 4. Agents write only that, and hold alerts until it is in force, as they did for format 1. While they hold, they offer cover, so nothing shows what is queued.
A half-sent alert starts again for those for whom it is unsaved, and phones drop repeats. From format 3 the step changes nothing but the number.

**What 0.5.0 says.** It cannot parse a format that it does not know, so it never reads a later page. What it prints depends on the encoding. The first column is from its code.

| | With only the number changed | Now |
| --- | --- | --- |
| Given the file | "the directory is damaged (…); get a fresh copy" | "this is not a Lantern directory file, or it needs a newer release" |
| A running phone | "Warning: left relay 3, because it served a bad directory", for every relay, and `CUT OFF` | `CUT OFF`, and "it answered with HTTP status 426" |

The first comes from a new first line, `lantern-directory-2`. For the second, phones now say which format they read when they ask for a version's changes, and a relay answers 426 if that is too early.
No answer makes a running 0.5.0 phone print words of our choosing. A directory that it could parse would have let it say `Current`, so we did not try to speak through a name in one.

**Later formats.** On 426 today's phone fetches the file. It says `TOO OLD` only if a key that may sign the next version has signed a higher format, so that neither a relay nor a replaced key can make it.
It is cut off from then on, even while it can still read pages, since the version that it cannot read may hold a repair.

**Tested** by `crates/cli/tests/stores/upgrade` with the real 0.5.0: 636 notifications, some half sent at the upgrade, were each shown once, and a phone that was left behind got them all once it was upgraded.
