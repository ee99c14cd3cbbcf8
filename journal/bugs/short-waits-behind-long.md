# Open: a short urgent alert waits behind a long one

**How it shows.** One organizer's urgent alerts to a channel go in turn, at about 200 bytes every 4 s. Behind 4,000 bytes, a short one [waited 53 s and 80 s](../checking-encrypted-reads.md#urgent-alerts-that-waited).

**Why it is open.** Nothing has been tried. The short one would have to interrupt a text that is under way in its channel.

**Test.** `a_short_urgent_alert_passes_a_long_one_in_its_channel`, which is expected to fail.
