# A cancelled correction gave the next vote's codes to a later one

**Found by** a model that tested the agent.

**How it showed.** A correction with today's values was cancelled unsent. A further correction named it, and sent the next vote's codes for the first vote.

**Cause.** The version that a draft names always counted, which only an edit needs. The same values could also come through a correction that was written in between, since each snapshot takes in all earlier ones. A cancelled version's urgency passed on too.

**Fix.** A version that was given up unsent gives a correction neither values nor urgency. If no version ever went, the first one's values count.

**Cost.** None is known.

**Tests.** `a_cancelled_correction_gives_nothing_even_to_one_that_names_it`, and `a_ballot_that_never_went_in_any_version_keeps_its_first_codes`.
