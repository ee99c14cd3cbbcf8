# Open: a renamed language changes which text other organizers' members get

**Found** by a model that tested desks. While a marked alert was scheduled, a roster token renamed the value Portuguese to English. Followers' English readers got the Portuguese text in place of the main one.

**Cause.** Followers get a language under its old name and its new one, so that a desk can respell it.

**The untried cure** is to use the new name only on the desk's own roster. An alert would then have to keep both lists of names.

**Test.** `a_renaming_gives_followers_readers_no_other_languages_text`, which is expected to fail.
