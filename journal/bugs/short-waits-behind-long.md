# A short alert waited behind a long one

**Found** by a model that checked recorded loads. One organizer's alerts to a channel went in turn, at about 200 bytes every 4 s. Behind 4,000 bytes, a short urgent one [waited 53 s and 80 s](../checking-encrypted-reads.md#urgent-alerts-that-waited), and an ordinary one to one person 199 s.

**Cause.** Only a more pressing alert could cut in. Equals went oldest first, whatever their lengths.

**Fix.** Equals now go in [waves](../short-before-long.md), so a short text passes a long one, and the long one lets only so much pass. A long express text counts as urgent, since it held up short urgent alerts to many in the same way.

**Cost.** A long text can be held up by about twice its own length of short ones. Texts of very different lengths can ring in another order than they were sent in.

**Tests.** `a_short_urgent_alert_passes_a_long_one_in_its_channel` and the four after it, in the agent's `worker/tests/channels.rs`.
`but_not_those_that_go_after_it_or_will_be_gone` required that a short text's estimate counts a long one ahead of it. It now requires that of an equally long text, and checks each exception for both lengths.
