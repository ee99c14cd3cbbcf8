# On a rota that 0.4.0 founded, a new organizer takes most of the turns

**Found** by a model testing the rota as the default. A founder kept 10 lanes, and an idle newcomer with the same roster got 99. The founder's merged alert to 1,500 then took 57 s in place of 12.

**Cause.** Lanes now follow rosters, and the directory does not hold roster sizes, so only a new entry is sized by the new rule.

**Fix.** None in the code, and no test. The changelog has the upgrade step, which is to resize all large rosters: that gave 10 s. `fed add-organizer` does not warn.
