# New: a torn write made a phone announce several alerts again

**Found by** `lantern check`, in `all-lose-power` on a crowded machine: one phone printed its last two alerts again.

**Cause.** The [note of what the app has heard](power-cut-repeats-alerts.md) is 21 bytes, and was overwritten in place. Half of it matched no alert, so all that were still due came again.

**Fix.** Notes go to two places in turn, and a run strikes off both.

**The checker was also wrong.** It failed any repeat. But printing an alert and noting that are two steps, so a crash between them either loses the print or repeats it, and
[losing it was a bug](crash-unannounced.md). With syncs of 300 ms the power often fails just then. The checker now lets pass only the last alert of one run as the first of the
next, and no longer excuses one that is never printed.

**Tests.** `a_torn_note_of_what_the_app_has_heard_repeats_one_alert_at_most`, and `only_the_last_alert_before_a_crash_may_be_printed_again_and_only_first` for the checker.
