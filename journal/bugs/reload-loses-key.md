# K6: off loopback a reload lost the draft's key, and any reload lost the refusals

**Known** from the console's design. A browser offers no encryption to an address other than its own computer's, so drafts are not stored there. An alert that was
typed again after a lost answer and a reload went twice.

**Fix.** There, the keys of unanswered tries are stored by themselves. They say nothing of the alert. Refusals are kept with the sealed drafts.
They hold a text, so off loopback a reload still forgets them.

**Tests.** "where drafts cannot be kept, an alert that is typed again after a reload goes once" and "a refusal outlasts a reload" in `crates/console/browser/colleagues.test.js`.
