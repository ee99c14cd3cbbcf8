# After an unblocking, a phone whose uptime had gained skipped new alerts

**Found** by a model testing the clients, before it was released. With 60 s of gain, an urgent alert that was sent 3 s after `unblock` was never shown, and the phone said that it was current.

**Cause.** A block ends at a time, which was the last known time plus uptime, and so could lie in the future. [An earlier fix](phone-uptime-ahead.md) had allowed for drift in one place only.

**Fix.** The time that has "surely come" is now the earliest that it can be, for deleting old alerts too. A block begins at the later of two clocks that used to agree.
And whenever the phone learns the time, no lifted block may end after it. The keeper's reckoning of time is now all in `keeper/time.rs`.

**Cost.** If a right clock is set back before `unblock`, more alerts from the block are shown.

**Test.** `no_alert_after_an_unblocking_is_skipped_whichever_clock_has_gained`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
