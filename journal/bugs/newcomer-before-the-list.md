# A lone newcomer got the next ballot's code, and a held one could not be given his own

**Found by** a model testing [the fix for a newcomer who is added alone](newcomer-alone-gets-next-value.md).

**How it showed.** He was added with `--keep-values`, and a scheduled ballot started before the rest of the list came. He got its text with the next ballot's code. And giving a held newcomer the code that he had, with `--new-values`, released nothing.

**Cause.** Only an edition held a text, and none is closed until the field changes for someone else. Only a change of value released one.

**Fix.** An answer that settles no question can only be about newcomers or the held. Such a `keep` holds its newcomers' fields from every scheduled alert, with no edition. Such a `take_new` releases those who are listed, for each field that it names. The commands and imports name the fields that she gave. Both are written in the list's commit.

A list releases nobody if someone in it has a later value than the edition's. Otherwise repeating the second ballot's list would put its codes into the first.

**Cost.** Nothing tells his code from his flat's number, so an alert that merges his flat is held too. `--keep-field` avoids that.

**Tests.** `a_lone_newcomer_is_held_if_the_ballot_starts_before_the_next_list`, `a_held_newcomer_is_released_with_the_code_that_she_has_and_then_keeps_it`, `the_next_ballots_list_releases_nobody_when_it_is_repeated`, `new_values_release_only_a_value_that_is_given_again`.
