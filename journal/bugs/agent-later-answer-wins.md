# A used slip enrolled the phone that answered second

**Found** by a model testing the agent of 0.6.0.

**How it showed.** While the agent was off, twelve members joined, and then a second phone answered each slip. Four of the later phones were enrolled, and got their owners' eviction alerts.

**Cause.** A reply is in three drops, and drops have no order among them. The agent enrolled whichever answer it fetched first.

**Fix.** What one drop gives waits until the others have been read as far (`interface/replies/hold.rs`). If another phone has answered the same slip by then, neither is enrolled, and the organizer gets the question `two_phones`. An answer that comes after an enrolment still only warns.

Fetches keep their fixed clock. Every batch waits alike, whatever opened in it, and its mark is stored only afterwards. So a crash fetches it again, the store needs no new format, and relays see nothing new.

**Rejected.**

- A time in the reply: the later phone could lie.
- A timer of one period. It runs out behind a backlog of over 1,024 replies, or while the agent is offline. The wait is counted in relays' answers instead.
- Waiting for every relay without a bound: one dead relay would stop all enrolment.

**Cost.** Joining through the drop takes up to one more period, of 5 to 45 s. Three dead relays make it three periods. Someone who keeps three drops busy can make it fifty. A code that is carried by hand does not wait, nor does a leave.

**Not covered.** An answer that the agent cannot get is no rival: the owner's phone has not posted it, or all three of its relays stay down for three periods. The other phone is then enrolled, as one that answered first would be, and the organizer is warned when the owner's answer comes.

**Tests.** `of_two_answers_that_wait_in_the_drops_neither_is_enrolled_until_she_chooses`, on real processes; `a_slip_with_two_answers_enrols_no_phone_by_itself_even_once_one_is_dismissed`; and the bounds, in `hold.rs`.
