# Clocks that were ahead past midnight stop a shard until that day, or a repair

**Found** while fixing [clocks that were ahead](clocks-ahead-together.md). It is what remains of that bug, and loses nothing.

**Cause.** A phone erases a day's keys once its own clock and a page have left that day. If its clock was ahead too, it could not open a page of the earlier day, and the agent would count its alert as saved. Only a repair begins an era with other keys.
The same wait applies if the false time passed the start of a planned version, since pages never name an older version than the last.

**Open.** [The design](../going-back.md) describes a cure, which changes the page's header.

**Test.** `a_shard_goes_on_once_clocks_that_were_all_a_day_ahead_are_mended` is expected to fail.

**A second look, with no code.** The epoch must also be in receipts, which archives store and agents of 0.6.0 decode, and in the replica's snapshot, which must stay readable while relays upgrade in turn. So it needs an upgrade of all relays together.
An agent must also never count as saved a column that it sealed before the epoch began. A slip there would lose alerts unseen, where today one command ends a stall. It was not built, and nothing shows it to be impossible.
