# Among six with two down, replacing a successor that is still copying stops the shard (open)

**Found by** a model testing the fix of [the late newcomer](bug-late-newcomer.md), in four runs of five. Nothing is lost, and it ends when a dead relay returns. Release 0.4.0 also stalled in one such run.

**Cause, by reading.** A stalled replica takes back only dropped voters. The next page needs the confirmation of the dropped successor, whom its version lists and who never voted.

**Fix.** None has been tried. The replicas of an overdue page's versions could count as dropped too.

**Test.** `with_two_down_a_successor_that_is_still_copying_can_be_replaced` is expected to fail. Its control keeps every link, and goes on.
