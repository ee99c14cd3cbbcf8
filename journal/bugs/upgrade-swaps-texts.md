# The upgrade gave flat 1A the text for 01A

**Found by** a model testing the fix of [user-values-keep-spaces-and-zeros](user-values-keep-spaces-and-zeros.md). No release had it.

**How it showed.** 0.6.0 scheduled a text for each flat. After the upgrade both got the first.

**Cause.** The two values had become one. A new alert cannot give one value two texts, but a stored one could.

**Fix.** Where several texts name one value, each person gets the one that has her spaces and zeros, or else the first.

**Cost.** Such an alert reads the rows of that value's holders. An old alert that names only `01A` reaches `1A` too, as the docs said that it would.

**Tests.** `texts_that_an_earlier_release_took_for_two_spellings_keep_their_readers`.
