# `control-leaky` could never be caught under promise 6

**Found** by a model running `lantern check`, which ended with `JUDGE IS BLIND` for promise 6.

**Cause.** The control must break promises 4 and 6. Both of its pairings differed in load, and the judge counts those under promise 4 only.

**Fix.** It also plays "one alert against none", which counts under promise 6.

**Test.** `lantern check control-leaky`. It has not been run since the change.
