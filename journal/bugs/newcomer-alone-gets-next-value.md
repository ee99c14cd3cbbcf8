# A newcomer who was added alone got the next ballot's code

**Found by** a model testing kept values.

**How it showed.** A ballot was scheduled. The next ballot's codes came in two steps, both with `--keep-values`: first a newcomer, and then the whole list. He got the first ballot with the second's code.

**Cause.** Keeping all fields closes an edition only of those that change for someone. A change that has only newcomers closes none, so his code counted as the first ballot's.

**Fix.** A series notes who came with a list whose values were kept from it. An edition that is closed later leaves them out, so his text is held until she gives him a code for it.

**What failed.** Closing every field of the newcomer's also froze fields that had not changed. The first fix also held a newcomer whose code had since been mended, as its tester found. The note is now for each field, and a mended value takes him off it.

That left [the ballot that starts before the list comes](newcomer-before-the-list.md).

**Test.** `a_newcomer_who_is_added_before_the_next_list_gets_none_of_its_codes`.
