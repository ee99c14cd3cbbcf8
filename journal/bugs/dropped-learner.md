# Among six with two down, replacing a successor that was still copying stopped the shard

**Found by** a model testing the fix of [the late newcomer](late-newcomer.md), in four runs of five. Nothing was lost, and it ended when a dead relay returned. Release 0.4.0 also stalled in one such run.

**Cause.** A stalled replica took back only dropped voters. The next page needed the confirmation of the dropped successor, whom its version lists and who never voted.

**Fix.** It also takes back the replicas that may confirm or sign a page which waits for its certificate, after the same wait, and until no such page is left.

**Test.** `with_two_down_a_successor_that_is_still_copying_can_be_replaced`, with five and six replicas and gaps of up to 10 s. It also waits for the links to end.
On six real relays, with the second replacement signed 1, 3 and 5 s after the first, an alert arrived within 5 s of the last relay's start. Without the fix, two of those three had none after 120 s.
