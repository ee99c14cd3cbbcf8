# Four relays of six had no room for all questions

**Found by** a model that tested crowds of phones, in one run.

**How it showed.** Two of a shard's six relays died. Of 2,416 phones, 106 were not served in 90 s, and 98 saved notifications were not shown in that time.

**Cause.** The other four need room for 1.5 times their usual questions, and the manual's machine has 1.51 times. But a partner kept the last quarter from large networks, which is where most phones are.
By reading, a front's default of 80,000 subscriptions and the manual's `--max-phones` had the same fault, and its row for 5,000,000 members had room for only 1.47 times.

**Fix.** The part that is open to large networks grows with the replicas that have not been heard for 2 s. The default is 96,000 subscriptions. The manual asks for twice the usual connections, and for 1 GB more in that row. [The design](../room-for-questions.md) has the choices.

**Cost.** While one replica is dead a tenth of the memory is kept for small networks, and none while two are. A stranger with one large network can then take what is left.

**Test.** `four_relays_have_room_for_the_questions_of_six`.
