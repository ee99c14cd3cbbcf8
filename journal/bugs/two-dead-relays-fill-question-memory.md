# Open: four relays of six have no room for all questions

**Found by** a model that tested crowds of phones, in one run.

**How it shows.** Two of a shard's six relays die. Of 2,416 phones, 106 were not served in 90 s, and 98 saved notifications were not shown in that time.

**Cause.** The other four need room for 1.5 times their usual questions, and the manual's machine has 1.51 times. But a partner keeps the last three sixteenths from large networks, which is where most phones are.

**Untried cure.** Give large networks the kept room while replicas are dead, or size relays for twice their usual questions. The test takes its 1.51 from docs/relay.md, so a change of size must change that too.

**Test.** `four_relays_have_room_for_the_questions_of_six`, which is expected to fail.
