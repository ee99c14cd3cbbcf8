# N20: `fed withdraw` said that a change of keys would not happen, and it had

**Found by** a model testing the operator's tools.

**How it showed.** She withdrew a planned recovery key, erased it, and was left with none that worked.

**Cause.** Keys pass on by version, whatever is in force, but were printed among what a version does at its time.

**Fix.** `withdraw` refuses a version that changes a key or repairs a shard. Both are printed only for the version that makes them, with a line that they hold at once, and never as planned, withdrawn or dropped.

**Cost.** None.

**Test.** `a_change_of_keys_is_never_said_to_be_withdrawn`.
