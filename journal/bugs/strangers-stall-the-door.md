# Open: strangers on thousands of networks can keep newcomers waiting

**Found by** a model that read [the queue at the door](../crowds-at-the-door.md).

**How it shows.** Strangers begin handshakes and never finish them. A phone that is new at that relay then waits 2 s for every 256 of their networks and core. So a relay with one core keeps her over 10 s from about 1,300 networks, and a city's from about 5,000.

**Cause.** A stalled caller keeps other networks out of its place for 2 s. Networks take turns, so she waits for one caller of each.

**What was gained.** A hundred networks were enough while the door had 32 places for 4 s each. [The new door](../a-door-that-keeps-up.md) has more, and frees them sooner.

**Untried cure.** Free such a place at once, since it takes no processor time. A crowd whose handshakes crawl because the relay's own network is full looks the same, and would then all be let in.

**Tests.** `a_newcomer_is_let_in_within_10_s_though_many_networks_stall` passes with 1,000 networks. `a_newcomer_is_let_in_within_10_s_though_thousands_of_networks_stall` is expected to fail.
