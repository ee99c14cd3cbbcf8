# One lagging relay passed for a full network

**Found by** a model testing the phone.

**How it showed.** After a spell in which every relay lagged, a whole reader stayed with one that went on lagging, until pages were 30 s late.

**Cause.** After two slow feeds she guessed that the network was full, and nothing ever tested the guess.

**Fix.** While she holds that view and a page is 4 s late, she keeps two other replicas asked for their head. A head now says if that relay's own phones wait. She moves to one that has the page and does not lag. A subscriber no longer guesses at all: see [deadlines and queues](../deadlines-and-queues.md).

**Test.** `a_relay_that_lags_just_after_the_network_was_full_makes_no_page_late`.

**Cost.** Only while her third relay in a row is late: two handshakes, and by arithmetic about 6% more bytes. A phone whose own link is thin does not ask.
