# A relay that refused pages kept a polling phone from the others

**Found by** a model fixing [phones that missed a directory](phones-miss-directory.md), when a simulation began to fail.

**How it showed.** The phone had the new directory, and went on asking a recovering old relay without ever dialling a new one. It needs no replacement: after an outage that leaves one relay recovering, 15 of 20 simulated phones had no alert 10 s after the others were back.
On real processes, with the new relays started half a minute after the phones, eight of ten polling phones had no alert when the runs ended, 22 or 45 s later.

**Cause.** A phone with no feed asks again on a kept connection every 1 to 1.5 s. A refusal there is meant to hold up no dial, but was recognized only before the first answer. A recovering relay answers a poll's head and refuses its page, so each refusal put off all dials by another 1.5 to 3 s.

**Fix.** A retry that fails within 2.5 s of its answer, without a page, does not count either (`Feeds::fail`). In the same runs ten of ten had the alert in 5 to 17 s, after dialling the dead old relays in turn.

**Cost.** Such a phone now dials other relays every 1.5 to 3 s, as a streaming one does.

**Test.** `a_relay_that_answers_heads_and_refuses_pages_keeps_no_poll_from_the_others`.
