# A script was told the wrong thing about someone whom it named

**Found by** a model that tested the agent, and by earlier reviews.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `send --wait` exited with 0 although a named person had no phone | It looked only at the recipients | It exits with 1 for a person who is not reached, or an unknown group. Its JSON has `unreached` |
| Someone named as `UID@VERSION` was left out, as having left | Drafts did not parse that form | She is reached, or the draft gets 409 if she has changed |
| A keyed repeat called a recipient unknown who had since been removed | It looked her id up in today's roster | Unknown ids are not listed if such recipients account for them all |
| An edit of an alert whose only recipient was removed complained of the id "someone who has left" | That phrase was taken for an id | It says that the alert is for nobody |

**Cost.** A script that waits, and names people who may lack phones, now sees a failure.
If a repeat names both someone who was never known and a recipient who was removed, it lists both, since a removed person's id is erased.

**Tests.** `waiting_fails_if_a_person_or_a_group_that_was_named_gets_nothing`, and the last three in `crates/agent/src/worker/tests/unreached.rs`.
