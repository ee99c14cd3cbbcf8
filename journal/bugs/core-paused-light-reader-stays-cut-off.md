# A light reader that was paused for hours stayed cut off

**Found by** a model testing the core.

**How it showed.** A virtual machine was paused for five hours, several times. Its alerts then came late.

**Cause.** By the reader's clock the relays' keys were from the future, and it checked the time ever less often.

**Fix.** None of its own. A phone no longer judges keys by the time of day, which cured `phone-fast-relay-cuts-off-light`. I also shortened the waits between checks, found that no test needed it, and took it out.

**Cost.** None.

**Test.** `a_light_reader_that_is_paused_for_hours_again_and_again_is_soon_back_each_time`. It was written after that cure, so it has not been seen to fail.
