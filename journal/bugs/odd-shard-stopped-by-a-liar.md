# Open: a liar stops three replicas, or five that it also cuts apart

**Found by** a model building [locks](../locks.md). It is what they leave of [stopped-by-a-liar](stopped-by-a-liar.md).

**How it shows.** Each half of the honest replicas gives its final word to another page, and the shard waits for a repair.

**Why no fix is possible.** One follower of three, or two of five, hear the same from the liar as from an honest leader whose other followers are dead. A majority must publish, so they sign, and the liar has a certificate.
Both halves can be made to. Whichever then gave way might void a saved page, and only a repair has agents send that again.

**Tried.** Five now go on if the halves hear each other before they have pledged. One that has pledged, and knows that it has not signed, gives way to a certificate.

**Tests.** The two expected failures in `simulation/liar/forks.rs`.

**A second reader's verdict.** The argument holds where both halves have signed, which needs one of them cut off from the witnesses too. Both tests leave the witnesses in reach, so one half has only confirmed, and the argument does not cover them.
That half might give way to a rival that has the witnesses' word and a follower's signature. This is untried. It would take back a confirmation on which another may have signed, so it needs its own proof of safety.
