# Open: one address's uploads can stop every fetch

**Found by** a model that tested the relays.

**How it shows.** One address sends a question again and again, as fast as a relay reads it. That relay then answers no fetch. A phone that opened 22 s after an alert was saved did not have it after 40 s. It takes as much bandwidth as the relay's uplink, and no key.

**Cause.** `limits::upload_us` lets questions in at the uplink's full rate, and the pacer passes them on to partners at nine tenths of it. So their queue never empties, and it goes strictly before the backlog.

**Untried cure.** Let the pacer alternate between questions and backlog, or let questions in at half the rate. Either slows a crowd that must upload, by how much we have not measured.

**Test.** `a_fetch_is_answered_while_questions_come_as_fast_as_they_are_let_in`, which is expected to fail.
