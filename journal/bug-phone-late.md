# K21, K26 and K29, open: a phone shows an alert late

**Found by** models that measured light reads and the choice of relays. No fix was tried.

| Bug | Cause | Test, expected to fail |
| --- | --- | --- |
| K26: the longest text, and a burst, are late with light reads | Columns are fetched at a fixed rate, so that relays cannot tell what came | `a_light_reader_shows_the_longest_text_in_time`, `a_light_reader_shows_a_burst_in_time` |
| K29: a relay that lags just after the network was full delays pages by 27 s | After two slow relays in a row the phone gives the next 30 s | `a_relay_that_lags_just_after_the_network_was_full_makes_no_page_late` |
| K21: on a link below the pace, gaps are never filled | New pages go before the backlog | `a_phone_on_a_link_below_the_pace_gets_an_early_alert_in_the_end` |

For K29, a relay that doubles its gaps or falls 30 s behind at once was left in time. It has to fall behind gently.
