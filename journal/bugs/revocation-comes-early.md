# A revocation can lose its ten seconds with no question (open)

**Found by** a model reading the history of the tests. The administrator's life once required that an online revocation is never early. [The fix for false clocks](mended-clocks-undo-revocation.md) loosened that.

**How it shows.** Her clock is over 5 s behind the relays', or a shard is stopped. A revocation with a delay of up to 10 s, which is the default, then takes effect as it is published, so she cannot withdraw it.

**Cause.** No clock dates it while the time is in doubt (`change/undated.rs`). Only a longer delay raises the question `LosesDelay`.

**Why it stays.** Asking in this case too would take one line. But `fed revoke` would then fail without a terminal or `--yes` whenever a shard is stopped, and leave a stolen laptop in place. Ten seconds to undo a slip are worth less than that.

**Test.** `a_revocation_takes_effect_when_she_asked_unless_she_agreed` is expected to fail. It leaves out `replace-organizer`, which has no delay to lose.
