# A knock from a fast clock held a replica's reserved place

**Found by** a model testing the fix for [copied knocks](copied-knock.md).

**How it showed.** A knock was recorded while a replica's clock was an hour fast, and repeated after the clock was mended. That replica did not link to a full relay in 25 s.

**Cause.** `Doorsteps::take` gave the place to the latest date, however far ahead.

**Fix.** A date over 10 s ahead of the front's clock ranks below all others. It still gets a free place, so a wrong clock alone shuts nobody out.

**Cost.** While a partner's clock is that far ahead of the front's, a recorded knock outranks its true ones, and it waits with the phones. So it does for the 10 s before a recorded date comes.

**Test.** `nor_does_one_from_when_the_partners_clock_was_fast`.
