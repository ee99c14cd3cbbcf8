# A leave can still be lost if every copy is (open)

**Found** by a model, while fixing [leave-lost-unnoticed](leave-lost-unnoticed.md).

**How it shows.** A member leaves, and her phone never runs again, so it repeats nothing. Her three copies then go before the agent reads them: it is off for over a week in which those drops fill, or the relays lose them, or it is restored from before the key that they are sealed to. She stays on the roster, and nobody is told.

**One part is fixed.** A second model checked the argument, and found that it did not cover a drop with room, which erased replies after 90 days. They now stay until their room is needed.
Anyone can fetch and keep them, so that limit hid nothing from someone who was watching. But a thief who gets an agent's keys can now [fetch and open older codes](old-replies-open-to-a-thief.md).
`replies_outlast_a_torn_write_and_restarts_until_their_room_is_needed` replaces a test that required the erasure.

**Proof for the rest.** A drop is bounded, and may not learn whom a reply is for. It is full, one agent has read none of it, and one more code comes.

| History | The right answer |
| --- | --- |
| The new code is her leave, and the others are junk | Take it, and so forget some other |
| That other is her leave, and the rest are junk | Keep that one |

Sealed codes look alike, so the drop does the same in both, and her phone never runs again to repeat it. Always refusing would at least tell her, but then one agent that is off for good would close every drop to everyone.
So she is told, as she leaves, to carry the code if it has not come in a week.

**Left to try.** A relay could say that it no longer knows an agent's mark, so that the organizer hears that something may be missing. That cannot tell her who left.

**Test.** `a_reply_that_its_agent_has_not_fetched_outlasts_a_later_flood`, expected to fail.
