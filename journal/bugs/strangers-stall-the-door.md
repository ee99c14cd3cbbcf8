# Open: strangers on many networks can keep newcomers waiting

**Found by** a model that read [the queue at the door](../crowds-at-the-door.md).

**How it shows.** Strangers begin handshakes and never finish them. From 16 networks they make a phone that is new at that relay wait up to 4 s, and 4 s more for every 32 networks. In the test, 128 networks hold her for 15 s.

**Cause.** A relay lets in 32 callers at a time, and a stalled one keeps its place for 4 s. Networks take turns, so she waits for one caller of each.

**Untried cure.** Free the place of a caller for whom the relay itself is waiting, since such a one takes no processor time. A crowd on slow links looks the same, and could then swamp a starved relay.

**Test.** `a_newcomer_is_let_in_within_10_s_though_many_networks_stall`, which is expected to fail.
