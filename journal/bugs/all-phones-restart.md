# After K12: pages lag when all phones start at once after a reboot

**Found** when the city's phones stopped trusting their clocks ([phone-slow-proxy.md](phone-slow-proxy.md)). **Open**, as `all-phones-restart`. 0.4.0 did not have it, since it asked nobody, and could be wrong.

Each of 2,400 phones asks three or four replicas for the time, which is 3.3 s of the links and 19 s of the relays' processors. With the first handshakes, and every page since the start, that is 22.4 s of the links in the first 22.
The test wants every page in 2 s from the 20th second on, so it can hold only if the question is put off. On its seed no page from the 10th second on misses the 10 s, and the slowest takes 9.0 s, which is no margin.

| Tried | The longest wait from the 20th second, on seeds 1; 2 |
| --- | --- |
| Nothing | 2.9 s on seed 1 |
| Handshakes get half of a new relay's link only while it has phones that its restart cut off | 3.1; 3.9 s, though with a seventh of the later handshakes |
| That, and an eighth of their usual weight while pages lag by 0.4 s | 3.1; 3.2 s |
| A phone whose clock fits the page, and whose handshake was slow, asks at a random time within 30 s | 3.4; 3.9 s |
| Every such phone, slow handshake or not, asks within up to 60 s | 1.7; 1.7 s |

The last passes, but every first run after a reboot would then wait up to a minute to say that it is current, or else say so unchecked, which is K12. None was kept.
Signed words on the feed do not help: a relay that lags can pass on old ones.

**One part was not bytes, and is fixed.** The city counted no page from its first 20 s. Counted from each phone's start, the slowest of those took 30, 31 and 28 s on three seeds. A relay that had just started gave handshakes half of its link, whoever dialled, so pages lagged and phones dialled again.
It now does that only while most of its feeds are of phones that its stop cut off. That is the table's second row, which had been judged by the wrong measure. The slowest then take 10.0, 12.2 and 10.0 s, against 9.4 to 10.9 s when nobody asks the time. `phones_that_all_start_together_do_not_set_off_a_wave_of_dials` checks it.

**The rest.** The relays do about 420 handshakes a second, so the feeds take 5.7 s and the questions 19 s more. Replicas' signed times over a phone's nonce, through her one relay, would spare those. That needs a new exchange among relays, with nonces in batches, and was not tried.

The city's other cases still begin with phones that have run since their reboot. Twelve of them were run without that: none had a late page from the 20th second on, but most skipped 4 to 11 rounds at the start, which their limits forbid.

**Test:** `all_phones_can_start_together_after_a_restart`, an expected failure.
