# A later answer was enrolled while the relays with hers were down

**Found by** a model, while it made replies wait for the other drops.

**How it showed.** Her answer was at three relays that stayed down. A stranger's answer to the same slip was enrolled after three periods.

**Cause.** The wait for silent relays had a time limit.

**Fix.** An answer waits for as long as three drops are unread, since those could hide another. A relay that is retired, or has given a full drop's worth, counts as read.

**Cost.** While three relays are out of the agent's reach, nobody is enrolled from the drop. Her status says so, and codes can be entered by hand. [More copies](three-silent-relays-stop-joins.md) have since raised that to six.

**Test.** `whichever_relays_are_dead_no_later_answer_passes_a_posted_one`.
