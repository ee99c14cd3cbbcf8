# A leave could be lost, and nobody was told

**Found** by models reading 0.6.0.

**Cause.** Nothing acknowledges a leave, and nothing may: a phone that acts on the organizer's answer shows relays who she is. So every loss on the way was final.

| How it was lost | Fix | Test |
| --- | --- | --- |
| A power cut took unsynced writes | A reply and its file's name are synced before the 200 | `a_reply_that_cannot_be_synced_is_refused` |
| A batch that ended in a zeroed record sent the agent back to the start | Zeroed and repeated marks are skipped | `a_reader_gets_past_records_that_are_zeroed_or_repeated` |
| The agent was off for over a week | A reply stays until its room is needed | `replies_outlast_a_torn_write_and_restarts_until_their_room_is_needed` |
| Three drops lost or discarded it | The phone repeats each code three times | `a_code_is_repeated_three_times_and_relays_cannot_tell_whether_it_was_confirmed` |
| It was sealed to a key that a restored backup lacks | A repeat goes to the newest key | `a_repeat_waits_for_the_network_and_goes_to_the_key_that_the_organizer_has_by_then` |
| Choosing to carry codes erased those not yet posted | They wait | `a_code_that_waited_while_she_carried_codes_is_posted_once_she_stops` |
| 256 junk codes pushed out a leave that came before its reply | A million are kept, in rows found by a keyed hash | `junk_does_not_push_out_a_leave_that_came_before_its_reply` |
| The agent reached the mesh, but no drop | The codes wait at the relays, and her status says so | `she_is_warned_while_the_drops_that_do_not_answer_could_hide_a_code` |
| Eight answers to a slip left no room for its owner's | The question says that her code may be missing. Her phone says that it is not enrolled, and repeats it | `an_owner_whose_answer_found_no_room_is_asked_after_and_can_be_enrolled` |

**Rejected.** Repeating only leaves, or only unconfirmed replies, tells relays which a code is. Exact gaps let a relay pair two addresses of one phone. More room for answers to a slip helps nobody, since whoever has seen it can fill any.

**Cost.**

- A sync for each post, one at a time. A network's share bounds them at 5,556 a week.
- Four times the posts, over four months, so drops that are in steady use take a quarter as many codes.
- Each repeat shows three relays that an address has joined or left someone. An organizer who runs one of them can open an unconfirmed reply or a leave, and so learns that later address.
- A new agent reads replies of any age, and still at most 50,000 from a relay.

**Not covered.** [leave-outlasted](leave-outlasted.md). Codes that 0.6.0 had finished posting are not repeated.
