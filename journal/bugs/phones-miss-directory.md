# Phones did not ask dropped relays for the directory that drops them

**Found by** a model testing replacements. All three relays were replaced at once, and four of four phones with whole reads stayed `CUT OFF`. It showed in seven runs of seven, two of them on 0.4.0. A light reader went on.

**Cause.** The dropped relays are up and have the version, but none of their pages names it. Such a phone asked for a directory only when a relay was behind it, contradicted it, or answered 400 or 404.

**Repeating it.** A plain replacement of all three did not show it again: the phones got the version from the old relays. It did once the only old relay left had been stopped or paused across the change.
Eight of eight phones (stream, poll, doze and `--once`) then had no alert after 90 s.

**Fix.** When a page is late and the replicas have not explained it in 4 s, or it has lasted a minute, the phone asks a relay to which it has a connection (`reader/whole/lookout.rs`). That rests on pages' times and its own coins alone.
The question has a connection of its own, since the existing one stops all reading for up to 3 s and closes the connections that a phone keeps after all relays restart. When the replicas change, the phone chooses its majority afresh.

**A first version** counted those 4 s as the tour of relays does. A recovering relay answers a poll's head and refuses its page, and each answer began the count again: real polling phones took 86 s or more.

**A second version** asked only while the page still counted as late. A model testing it polled through a proxy with a round trip of 0.8 s, and six of six phones never got the version.
Each answered head wins the page 2.5 s, and on that path the connection is idle only within them. Once a page has been late, a phone with no feed now asks on an idle connection in that time too.
On real processes three of three then had the alert in 38 to 46 s, while one without the change had none in 90 s.
A phone with a feed does not ask in that time, which would cost each phone a handshake just after all relays restart. That change exposed [another bug](poll-kept-by-a-refusing-relay.md).

**Cost.** In ten minutes of outage a phone asks at most 14 times, with at most one handshake each, and not at all if every relay refuses connections. A phone behind a cache does not ask.

**Tests.** `a_phone_learns_of_their_successors_from_relays_that_have_no_more_pages` and `an_outage_costs_a_question_a_minute_and_none_if_all_relays_are_down`.
`so_slow_a_path_that_a_poll_never_seems_late_does_not_hide_the_successors` fails with the second version.

**Closed with the reads by digest** (`light-reader-slow-to-find-successors`). The same model found that a light reader takes minutes if the one old relay left was no replica: 35 to 265 s, and over 280 s through that proxy, where a whole reader with no proxy takes 10 s.
It reads only from replicas, and asks one random relay after eight tours of them (`look_for_new_replicas`). No fix was tried. A light reader asks one thing at a time, so more questions to silent relays would delay its return from every ordinary outage.
`a_light_reader_learns_of_the_successors_from_any_relay_in_a_minute` is expected to fail.
