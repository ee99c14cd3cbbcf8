# N27: "Yes, use mine" sent her text to a colleague's audience, or put a wrong translation back

**Found** by a model using the console with two logins. One changed the text while the other changed the group, and the other group's phones
showed the first one's text. The question had quoted the main text and a count, and named neither the group nor a changed translation.

**Cause.** The form's "same as before" sent no audience, and the agent kept the newest version's. The question was built from that version alone.

**Fix.** The question lists every difference between the version that she saw and the newest: audience, each text in full, time, expiry, kind and urgency.
"Use mine" puts her own audience into the form first. Named people must be chosen again, since an id may have changed hands. She can also start again from the
colleague's version. Merging the two was set aside, because her text with the other's audience is this very bug.

The same question now comes before a correction of an alert that has been corrected, however many times, and before a cancel (N34). A change to an alert that has gone
or was cancelled turns into a correction or a new alert, and says so.

**Tests.** The first five in `crates/console/browser/colleagues.test.js`.
