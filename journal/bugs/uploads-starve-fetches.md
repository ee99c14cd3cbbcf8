# One address's uploads could stop every fetch

**Found by** a model that tested the relays.

**How it showed.** One address sent a question again and again, as fast as a relay read it. That relay then answered no fetch. A phone that opened 22 s after an alert was saved did not have it after 40 s. It took as much bandwidth as the relay's uplink, and no key.

**Cause.** Questions are let in at the uplink's full rate, and the pacer passed them on to partners at nine tenths of it. So their queue never emptied, and it went strictly before the backlog.

**Fix.** Questions and fetches [share the spare uplink by bytes](../a-door-that-keeps-up.md#the-uplink). At the gate for uploads, networks now take turns by bytes too, so long questions gain nothing.
On real relays, with a new question each time so that the partner needs every one, that phone has her alert in 1.8 s.

**Cost.** While fetches fill the uplink, questions get a third to a half of it, where they had all.

**Tests.** `a_fetch_is_answered_while_questions_come_as_fast_as_they_are_let_in`, `a_crowds_fetches_pause_the_work_on_more_and_leave_questions_their_part` and `nor_does_one_with_long_requests`.
