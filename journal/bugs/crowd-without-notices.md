# Open: some crowds are not told to wait

**Found by** a model that read [the queue at the door](../crowds-at-the-door.md).

**How it shows.** While relays' links to their partners are down, or if a crowd comes from under 16 networks, its phones get no queue notices. Each then waits at three relays, which adds to the load.
One network can also slow a crowd's entry, with questions that wait behind its own uploads.

**Cause.** A notice needs the words of a majority, which reach a front over those links. And a relay signs only for a queue of 16 networks, so that a few strangers cannot make it.

**Untried cure.** Each relay could give its own word alone, and a phone could add up those of several. No cure is known for a crowd from few networks.

**Test.** `a_crowd_is_told_to_wait_though_the_links_between_partners_are_down`, which is expected to fail. It covers only the links.
