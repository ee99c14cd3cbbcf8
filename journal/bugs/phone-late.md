# K21, K26 and K29: a phone shows an alert late

**Found by** models that measured light reads and the choice of relays.

## K21, fixed: on a link below the pace, gaps were never filled

New pages always went first. Now a backlog that has waited five minutes for late pages on a thin link is asked for too, oldest first, and TCP shares the link. Such a link cannot carry every page, so new alerts are then later still.
A first try gave those requests the usual 4 s, and wasted half-read pages. The test is `a_phone_on_a_link_below_the_pace_gets_an_early_alert_in_the_end`.

## K29, open: a relay that lags just after the network was full delays pages by 27 s

After two slow relays in a row the phone gives the next 30 s. The relay has to fall behind gently: one that doubles its gaps or falls 30 s behind at once is left in time.

We tried 7 s with no doubling. That leaves the liar in time, but on a link at half the pace the phone then wastes 51% of its bytes on moves, for under 10%, and reads 55 pages for 94.
Being patient only when pages come slowly would pass the test and fix nothing, since a liar can send slowly. Heads do not help, since on a full network the replicas have newer pages too.
Only a page from another relay tells the two apart, and one every 6 s adds a third to a load that is already too much. The test is `a_relay_that_lags_just_after_the_network_was_full_makes_no_page_late`.

**It is now reported in time.** `CutOff` came when the newest page was 14 s old, which is up to 11.8 s after the next was saved. It now also comes 10 s after the next page's offer time.
Lowering the 14 s alone would have made a clock that is 9 s fast flap with every page, so the new limit goes by the earlier of the clock and the time that pages have borne out.
It costs a warning in stalls that are up to 2 s shorter. The tests are `a_phone_says_that_it_is_cut_off_while_a_relay_that_lags_makes_a_page_late` and `a_clock_that_is_a_few_seconds_out_never_cuts_a_phone_off`.

## K26, open: the longest text, and a burst, are late with light reads

[light-limits.md](../light-limits.md) has the price of the one, and why the other cannot be mended. The tests are `a_light_reader_shows_the_longest_text_in_time` and `a_light_reader_shows_a_burst_in_time`.
