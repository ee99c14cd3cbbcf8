# A phone says CUT OFF while its shard is only slow (open)

**Found by** a model, as a lead. We then showed it in the phone's simulation.

**How it shows.** If each sync takes 3 s, a page can be saved 9 s after its round, and the next 10 s later. A phone that has each within a second says `CUT OFF` between them. Overloaded relays can do the same.

**Cause.** She must say so by the time that an alert could be 10 s late, and counts from when the next page could have been saved.

**Why it is open.** A majority's words tell her reader that no such page exists, but the keeper's status does not use them. It would then also have to tell a slow shard from one that has stopped, in a run and in `member status`.

**Test.** `a_phone_that_has_every_page_of_a_slow_shard_in_time_is_not_cut_off`, an expected failure.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) passes that test, and was not shown to be safe. So there is neither a failed attempt nor a proof.
