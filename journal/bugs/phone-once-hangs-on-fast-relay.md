# One fast relay of two kept `run --once` from ending

**Found by** a model testing the phone.

**How it showed.** One of two relays was a minute fast. Light readers got every page, and never said that they were current.

**Cause.** With two replicas the phone took the time from one. By that time every page was late.

**Fix.** One clock that disagrees with the phone's makes it ask another. Of two that disagree, it takes the one nearer its own.

**Cost.** In a shard of two, a phone with a wrong clock asks both replicas, and waits up to 1 s for the second.

**Test.** `one_fast_relay_of_two_does_not_keep_a_light_reader_from_being_current`.
