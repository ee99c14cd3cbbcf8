# `lantern check --minutes 60 collusion` watched for 30 minutes

**Found by** a model running the last check, after an hour of twins had ended with 112 trials in place of 225.

**Cause.** The scenario divided its time between two comparisons, although they share their trials.

**Fix.** It takes the whole time, so the default check has twice as many of these trials too.

**Test.** None in CI, since the shortest run takes five minutes. The report gives the number of trials.
