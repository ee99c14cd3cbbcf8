# An agent that slept missed a rollback of the relays

**Found** by a model that tested the relays. All of a shard's disks went back to copies while an agent was paused. When it woke, it did not send the lost alerts again, and saved nothing new until the pages' numbers had caught up.
Another model found the same of an agent that was awake, if the relays went on before it could show them its receipt.

**Cause.** A running agent took a receipt only if its number was at least the next. The search for losses never saw the lower ones. A restarted agent had no next number, and so noticed.

**Fix.** A certified receipt of a later round is now taken even under an old number, and the search for losses gets it. Receipts of earlier rounds than that one are then refused, so that a lost page cannot come back as the next.

**Cost.** An agent that was cut off for less than eight pages asks for the newest receipt only after that time, so it notices within about 32 s.

**Test.** `a_later_round_under_an_old_number_shows_that_the_disks_went_back`. It was also run on real processes, with a paused agent.

**A bug in the first fix.** It took a receipt only if its round was later than the last. Rounds go back when clocks that were ahead are mended, so the agent then took none, and `send --wait` hung.
`it_does_although_only_a_replica_that_copied_them_is_left` showed that. Now rounds are compared only with the one that showed a rollback. The test is `rounds_that_go_back_with_mended_clocks_are_followed_and_show_no_lost_page`.
A model that read that fix saw that an agent could skip the receipt that shows the mending. So the comparison also ends whenever she starts again from the newest receipt.
After such a start, a stale replica can have a lost page's receipt taken. The next true receipt then shows the rollback again.
Another saw that the latest round stayed in the false future, so that no later rollback would show until the agent restarted. That round now holds only for the pages from before the mending.
