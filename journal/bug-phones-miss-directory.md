# Phones did not ask dropped relays for the directory that drops them

**Found by** a model testing replacements. All three relays were replaced at once, and four of four phones with whole reads stayed `CUT OFF`. It showed in seven runs of seven, two of them on 0.4.0. A light reader went on.

**Cause.** The dropped relays are up and have the version, but none of their pages names it. Such a phone asked for a directory only when a relay was behind it, contradicted it, or answered 400 or 404.

**Repeating it.** A plain replacement of all three did not show it again: the phones got the version from the old relays. It did once the only old relay left had been stopped or paused across the change.
Eight of eight phones (stream, poll, doze and `--once`) then had no alert after 90 s.

**Fix.** When a page is late and the replicas have not explained it in 4 s, or it has lasted a minute, the phone asks a relay to which it has a connection (`reader/whole/lookout.rs`). That rests on pages' times and its own coins alone.
The question has a connection of its own, since the existing one stops all reading for up to 3 s and closes the connections that a phone keeps after all relays restart. When the replicas change, the phone chooses its majority afresh.

**A first version** counted those 4 s as the tour of relays does. A recovering relay answers a poll's head and refuses its page, and each answer began the count again: real polling phones took 86 s or more.

**Cost.** In ten minutes of outage a phone asks at most 14 times, with at most one handshake each, and not at all if every relay refuses connections. A phone behind a cache does not ask.

**Tests.** `a_phone_learns_of_their_successors_from_relays_that_have_no_more_pages` and `an_outage_costs_a_question_a_minute_and_none_if_all_relays_are_down`.
