# Unticking "I will carry my codes" posted nothing

**Found by** a model testing the app.

**How it showed.** Her reply code stayed on the screen, to be carried.

**Cause.** Only a join put a reply in the postbag.

**Fix.** In the app, unticking posts every reply that is still unconfirmed.

**Cost.** None.

**Tests.** `household.test.js`, in which the second person joins that way.
