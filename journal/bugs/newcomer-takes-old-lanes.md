# On a rota that 0.4.0 founded, a new organizer took most of the turns

**Found** by a model testing the rota as the default. A founder kept 10 lanes, and an idle newcomer with the same roster got 99. The founder's merged alert to 1,500 then took 57 s in place of 12.

**Cause.** Lanes now follow rosters, and the directory does not hold roster sizes, so only a new entry was sized by the new rule. The same went for a founder's new device, and for a rota that had been a committee.

**Fix.** While nobody has more than a page of lanes, and all of them together are fewer than the members need, a new device is sized by the old rule. `fed` then says how to resize, with the options that `org request` needs. A resize always gets the new rule.

**Cost.** A new federation of small rosters, whose `--members` is far above their total, looks the same. A large newcomer there gets at most a page of lanes until she is resized.

**Test.** `a_newcomer_is_sized_as_the_others_were` in `crates/protocol/tests/turns.rs`.
