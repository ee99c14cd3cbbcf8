# Clocks that were ahead together erase keys that a repair needs again (open)

**Found by** a model checking its record of requests against the promises.

**How it shows.** The relays' clocks and a phone's pass midnight early, and are then put right, and the shard is repaired. Until the false day comes, alerts count as saved and that phone never shows them. Nothing warns.
If it was the organizer's clock, and two midnights early, that is so for all her members. Each form showed in 2 of 2 runs. Ten minutes ahead, with no midnight, nothing was lost.

**Cause.** Each side erases a day's key once its own clock and a certified page have left that day. A repair voids the page, but the key is gone. That side then uses the earliest key that it has, and the other the true day's.

**Fix.** None has been tried in code. The phone alone cannot cure it: one that starts with a false clock among false pages sees just what it would if that day had come, and must then erase the key, or a thief could open earlier alerts.

| Weighed | Why it is not enough |
| --- | --- |
| Erasing only once the time since boot agrees | A restart hides that time |
| Keeping a key for some hours more | It covers only errors that small, and a stolen phone opens more |
| Trying later days' keys too | It mends only the organizer's form, for so many days, and multiplies a light reader's matches by chance |
| The agent holds an alert whose pair begins after today | A pair that was enrolled by a fast clock looks the same, and works. The store does not say which were moved on |

A repair could name the latest time of the pages that it voids, and both sides use no key from before that day. That changes the directory's format.

**Test.** `a_phone_whose_clock_passed_midnight_early_with_the_relays_gets_alerts_after_the_repair` is expected to fail. It shows the phone's form, and the agent's `nor_do_those_that_were_days_ahead` the organizer's.
