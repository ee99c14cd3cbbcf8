# A newcomer who is added alone gets the next ballot's code

**Found by** a model testing kept values. **Open**, as `newcomer-alone-gets-next-value`.

**How it showed.** A ballot was scheduled. The next ballot's codes came in two steps, both with `--keep-values`: first a newcomer, and then the whole list. He got the first ballot with the second's code.

**Cause.** Keeping all fields closes an edition only of those that change for someone. A change that has only newcomers closes none, so his code counts as the first ballot's.

**What failed.** Closing every field of the newcomer's also froze fields that had not changed.

**Test.** `a_newcomer_who_is_added_before_the_next_list_gets_none_of_its_codes`, an expected failure.
