# Two small steps stopped every phone

**Found by** a model testing the administrator's commands.

**How it showed.** Pages went from 16 s to 8 s, and later to 4 s. The second step had an hour's notice and no question, and stopped all who had joined at 16 s.

**Cause.** `fed` compared a version with the one before it, and a phone compared it with what its member had agreed to.

**Fix.** `fed` follows all the terms that some member may hold, and judges them with the phone's own function.

**Tests.** `steps_that_together_more_than_double_the_data_get_a_weeks_notice`.

**A wrong guess.** After a week's notice of 4 s, everyone seemed to have agreed to 4 s. Those who joined at 8 s were never asked, so 2 s needs a notice too.
