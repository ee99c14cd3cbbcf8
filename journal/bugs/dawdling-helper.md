# K22: a helper that held its messages cost up to a fifth of the rounds

**Found by** a model reviewing the links. In the simulation it cost 2 to 6 rounds of 30.

**Cause.** A leader avoids the helpers of a committee that failed, but learnt of the failure only when the round expired. By then it had seated the same helper twice more.

**Fix.** A committee that is still at work two rounds later counts as failed meanwhile. One from the last round only breaks ties.
Counting that one in full did worse, 4 lost: a healthy committee is often still at work, and its helpers' marks let the dawdler back in.

Over 30 runs, with each place for the helper, three seeds and delays of 0.9 and 2.6 s, it now costs 0 to 3 rounds of 30.

**Why not none.** The leader cannot tell which seat was slow. A helper can hold only what it sends another helper, which is then late itself, and each can blame the other.
So the liar is found by elimination, which takes up to two rounds, and again once those are forgotten after 256.

**Test.** `a_helper_that_delays_every_message_costs_one_round_in_ten_at_most`.

**Cost.** Starved relays keep 67 and 27% of their rounds, where they kept 69 and 28%. The control `Unthrottled` at first had to ignore committees that are at work here too, or it kept 3%. It keeps none without that now, and is as it was.

## With six replicas

One of five places for the helper cost 4 rounds of 30, and the test was held to five replicas. Six had only changed the timing.

**Cause.** A crawling committee delays the leader's next probe. A late probe left no time for answers, so the leader seated the first three that came, although one had sat on both rounds that failed.

**Fix.** A late probe waits for half the time that is left. That loses no candidate, since the duty takes as long as the probe did. The test now runs six seeds with five replicas and with six.
