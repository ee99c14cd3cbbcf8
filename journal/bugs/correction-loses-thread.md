# N31: a correction of a replaced scheduled alert left the wrong text unmarked

**Found by** models testing the send path and the whole system.

**How it showed.** The phone showed the wrong text as right, and its correction as one of nothing.

**Cause.** The correction named the id that the organizer gave, which no phone had seen.

**Fix.** What a correction names is settled when it starts, from the versions of its [series](../series.md) that really went.

**Cost.** None.

**Test.** `worker/tests/life/series.rs`.
