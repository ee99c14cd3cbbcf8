# N96: a laptop that was off when it was replaced never learnt of it

**Found by** a model testing the operator's tools.

**How it showed.** It accepted an urgent alert, kept it queued for ever, and said that the relays were down.

**Cause.** Agents get directories over their links, and a relay dropped a link from an unlisted key without a word.

**Fix.** A relay gives a key that was once an agent's the versions that it lacks, up to the one that removed it, and reads nothing else from it.

**Cost.** One more link for each such key, for 10 s at most. Until a relay answers, the laptop still accepts alerts, and says that none is going.

**Test.** `a_laptop_that_was_off_when_it_was_replaced_says_so_and_refuses_alerts`.
