# Two fronts that dawdle in turn make an old backlog late (open)

**Found by** a model, as a lead. We then showed it in the phone's simulation.

**How it shows.** Two replicas pass on new and recent pages, and hold back those over 32 pages old. A phone that picks both in turn has its old alerts after 17 s. Nothing is lost.

**Cause.** An honest front may queue a scan for 8 s, so each front gets 8.3 s.

**Why it is open.** We worked through two ways, and built the first.

| Way | Why not |
| --- | --- |
| Give each front 4 s | Every phone of a returning crowd would leave two honest fronts, at the cost of two handshakes and eight shares. That is how [the restart storm](restart-storm.md) fed itself |
| After one miss, ask two fronts at once | A dawdler can win with one quick page and then stall, so both must bring the whole backlog. It can also stall as a partner, and only one team of fifteen has neither liar |

**Test.** `nor_do_two_in_turn`, an expected failure.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) passes that test, and was not shown to be safe. So there is neither a failed attempt nor a proof.
