# A housemate who joined as the wrong person lost his copy

**Found by** a model testing the app.

**How it showed.** Ben answered that he was Ana. An alert to both was kept only as hers, and stayed so after he had mended his answer.

**Cause.** The second copy was dropped.

**Fix.** It is stored aside, and `identify` moves it to the inbox. It is erased with the first.

**Cost.** One more row for each such alert.

**Tests.** `one_who_joined_as_the_wrong_person_gets_his_copy_once_he_says_so`.
