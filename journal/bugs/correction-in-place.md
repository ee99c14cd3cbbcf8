# N35: a correction that went in the original's place read as one of a missing alert

**Found by** a model testing the console.

**How it showed.** With the relays down she sent and corrected an alert, and phones showed `[ORIGINAL MISSING]`.

**Cause.** All recipients got the same bytes, which named the original.

**Fix.** Once the original is stopped and its doubts are narrowed, those who cannot have it get a plain alert, and later corrections name that one to them ([series](../series.md)).

At first that left an original unmarked if a rota's leader lied and published it late. Whoever's offer such a leader has had [now counts as having it](rota-late-original.md). It also left one unmarked [that a backup sent](handover-old-text.md).

**Cost.** One more commit for such a correction, and a second text in buckets that have both kinds. `a_correction_reaches_the_first_alerts_recipients_alone` asserted the bug, and now lets the original go first. The organizer's life now asks that a phone's versions share one thread.

**Test.** `a_correction_is_a_plain_alert_*` in `worker/tests/corrections.rs`, and a step of the console's `colleagues.test.js`.
