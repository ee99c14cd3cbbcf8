# An edit of the text dropped merging and urgency

**Found by** a model testing the clients.

**How it showed.** A program changed only the text of a scheduled alert. The phone got `{{Flat}}`, silently.

**Cause.** A flag that was left out was read as false.

**Fix.** The HTTP interface fills it in from the alert, for edits and their previews.

**Cost.** A program must say `false` to turn either off.

**Test.** `an_edit_keeps_the_flags_that_it_leaves_out`.
