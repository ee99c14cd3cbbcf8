# Phones that are opened together choke a link that they share (open)

**Found by** a model that tested crowds, after [the whole city's first run](../the-whole-city.md) had shown it at full size.

**How it shows.** 600 phones shared an uplink that could carry all their questions in 84 s. After 205 s it was still full, and 340 were served. Opened in turn, all were in time.

**Cause.** A phone gives an upload 2 to 4 s, and then begins another at a second front while the first still moves. She also keeps dialling, and the kernel goes on sending for sockets that she has closed.

**Why it is open.** Her attempts need a new design, in which she keeps one upload for as long as it moves. Asking by hash first is not enough.

**Test.** `so_do_phones_that_are_opened_together`, an expected failure on [a simulated link](../going-back-to-her-pair.md#a-link-that-runs-out). The same phones pass when they are opened in turn.
