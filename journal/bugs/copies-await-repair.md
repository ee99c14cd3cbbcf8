# Open: a majority of copied disks waits for a repair though it lacks nothing

**Found by** a model testing [the fix for lost majorities](lost-majority.md). Release 0.6.0 goes on, and loses pages if the copies are old.

**How it shows.** Two relays of three are copied to new machines at once, and the third reboots. The shard waits for `lantern fed repair`, which then voids nothing. Moving one at a time needs none.

**Why it stays.** Let the two save pages while the third is off, and then put the copies back. All three have the same bytes as after the move, so going on loses those pages unseen.
`two_old_copies_of_three_use_no_number_again` plays that run.

**Tests.** The expected failures `two_copies_of_three_that_lack_nothing_go_on` and `a_copy_and_an_empty_disk_of_three_that_lack_nothing_go_on`. The second restores a demand that the earlier fix had dropped from a test.

**Witnesses do not end it.** [An agent's receipt](lost-majority.md#witnesses) proves that a page exists, and nothing proves that there is no later one: the agent that saved it may be off. Copies are now also doubted beside a third whose process alone was restarted.

**Beside any survivor.** A majority of lost disks now [waits beside a sound survivor too](lost-majority.md#the-survivor-waits-and-the-agent-remembers), which cannot know that it was not cut off. `two_empty_disks_beside_a_third_that_lacks_nothing_go_on` is expected to fail, and passed on 0.7.0. A move of all the replicas [no longer waits](whole-move-awaits-repair.md).
