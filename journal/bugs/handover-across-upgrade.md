# A successor who reviewed under 0.4.0 sent what the old device had cancelled

**Found by** a model testing the operator's tools, in three runs of three.

**How it showed.** She reviewed her restore under 0.4.0, and the old device cancelled a kept alert. All upgraded, the alert fell due, and she sent it unasked when she took over.

**Cause.** That release noted no review, so no alert counted as inherited.

**Fix.** A device that starts with no such note takes its open alerts for inherited, if another device still has her entry, or had it when her first scheduled alert fell due.
It asks again at each new version. A model testing the console found the need: a handover had been put off while she was away, so at her start she seemed to have joined.

**Cost.** Her own alerts from before the upgrade count as inherited too. One that fell due while 0.4.0 ran has already started, and goes at the takeover as it did in that release.

**Test.** `a_review_that_an_earlier_release_did_not_note_counts_too`, and `so_does_it_if_she_has_yet_to_hear_that_the_handover_was_put_off`.
