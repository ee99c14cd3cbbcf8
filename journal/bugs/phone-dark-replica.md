# N110: through a proxy, one dark replica made light readers 26 s late

**Found by** a model testing the phone.

**How it showed.** Phones that drew it waited for the proxy's limit of 30 s.

**Cause.** A proxy's or look-up's work had no other deadline, and light reads ask one relay at a time.

**Fix.** Dialogues and the backlog give it 2.5 s, or twice what the last took or was given in vain.

**Cost.** With a proxy that takes 12 s to reach anyone, a light reader first wastes 17 s on three relays.

**Test.** `through_a_proxy_a_dark_replica_makes_no_light_reader_late`, and `a_proxy_that_is_slow_to_every_relay_gets_the_time_that_it_needs` for the cost.
