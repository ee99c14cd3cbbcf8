# A phone's repeats of a code could be used up, or silenced

**Found by** models reading the fix of [leave-lost-unnoticed](leave-lost-unnoticed.md). No release had it.

| Fault | Fix | Test |
| --- | --- | --- |
| Any jump of the clock, either way, made a repeat due. Two wrong settings used up all three | Posting goes by the federation's time where that is known, and never by one before the last page. A clock that goes back by over a day gives back the repeat that it brought on, unless that was the last | `a_clock_that_jumps_ahead_and_back_uses_up_no_repeat` |
| A repeat that could not be sealed to its organizer's key was not posted, so whether it went depended on whom she follows | It is sealed to nobody | `repeats_go_even_if_the_organizers_key_takes_no_seal` |

**The rest of that review.** A repeat's times, relays and size come only from her own act, the phone's randomness and relays' answers. Each copy has a fresh key. Relays can count her codes, and an organizer who runs one can open those that are hers, as was recorded.
