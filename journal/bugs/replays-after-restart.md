# K11: replays after a restart pushed out a waiting record

**Found by** a model reviewing the record format.

**How it showed.** On paper, and now in a test: 256 replayed records between a record and its tail lost the alert.

**Cause.** The set of opened records was in memory only.

**Fix.** It is stored, in a row of its own. False bundles in previewed pages no longer reach the stored state either.

**Still open.** While a voucher or a text is missing, a fellow recipient who can publish columns can mark them with its key, and a light reader must fetch each to tell. That delays her
other alerts, and may end in `WAITING`, but loses none. A limit on such fetches would let him hide the true column, so it would have to end in `WAITING` too, and sooner.

**Cost.** About 30 bytes for each record of the day.

**Test.** `replays_after_a_restart_do_not_push_out_a_record_that_waits_for_its_text`, and for what is open `a_fellow_recipient_cannot_spend_a_light_readers_fetches_on_an_alert_that_never_ends`.
