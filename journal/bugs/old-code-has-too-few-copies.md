# Open: an agent can act on a second answer while an old first one is out of reach

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** A member posts her reply to two relays of three, and the federation grows to seven. The agent stays off for nine days, and returns while those two relays are down. If someone else has answered her slip meanwhile, his phone is enrolled with no question. The same goes for a reply of release 0.7.0, which has three copies, while those three relays are out of reach.

**Cause.** `Relays::at` waits for the holders in each set of relays of the last eight days, and by today's number of copies. It does not know when the agent last read the drops.

**Untried cure.** Count the sets from the time at which the agent last read every drop, and allow for three copies until it has read them all once since its upgrade.

**Test.** `so_are_they_by_an_agent_that_was_off_for_the_next_nine_days`, which is expected to fail. The replies of 0.7.0 have no test.
